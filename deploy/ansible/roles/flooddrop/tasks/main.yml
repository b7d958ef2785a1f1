---
- name: Install the node
  ansible.builtin.import_tasks: install.yml
  when: flooddrop_state == "present"

- name: Remove the node
  ansible.builtin.import_tasks: remove.yml
  when: flooddrop_state == "absent"
