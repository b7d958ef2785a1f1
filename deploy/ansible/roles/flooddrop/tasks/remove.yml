---
- name: Stop the node, and delete its unit and keys
  ansible.builtin.command:
    argv: ["{{ flooddrop_source_directory }}/files/install", --remove]
    removes: "{{ flooddrop_source_directory }}/files/install"

- name: Delete the host's files
  ansible.builtin.file:
    path: "{{ flooddrop_source_directory }}"
    state: absent
