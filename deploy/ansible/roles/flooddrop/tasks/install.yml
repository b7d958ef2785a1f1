---
- name: Create the directory of the host's files
  ansible.builtin.file:
    path: "{{ flooddrop_source_directory }}"
    state: directory
    mode: "0700"

- name: Copy the package
  ansible.builtin.copy:
    src: "{{ flooddrop_package }}"
    dest: "{{ flooddrop_source_directory }}/flooddrop.deb"
    mode: "0644"

- name: Install the package
  ansible.builtin.apt:
    deb: "{{ flooddrop_source_directory }}/flooddrop.deb"

- name: Copy the files that init wrote
  ansible.builtin.copy:
    src: "{{ flooddrop_fleet_directory }}/hosts/{{ flooddrop_host_name }}/"
    dest: "{{ flooddrop_source_directory }}/files/"
    mode: preserve
  diff: false
  when: (flooddrop_fleet_directory ~ "/hosts/" ~ flooddrop_host_name) is directory

- name: Look for the host's configuration
  ansible.builtin.find:
    paths: "{{ flooddrop_source_directory }}"
    patterns: [agent.toml, replica.toml]
    recurse: true
  register: flooddrop_configuration

- name: Enroll the host
  ansible.builtin.include_tasks: enroll.yml
  when: flooddrop_configuration.matched == 0 and not ansible_check_mode

# A handler would be forgotten after a failed run, so the checksums record what has been installed.
- name: Restart the node if its executable or files have changed
  ansible.builtin.shell:
    chdir: "{{ flooddrop_source_directory }}"
    cmd: |
      set -eu
      checksums=$(sha256sum /usr/bin/flooddrop files/*)
      [ "$checksums" != "$(cat installed 2>/dev/null)" ] || exit 0
      if [ {{ flooddrop_bootstrap | bool | int }} = 1 ] && [ -f files/replica.toml ] && [ ! -e installed ]; then
          files/install --bootstrap
      else
          files/install
      fi
      echo "$checksums" >installed
  register: flooddrop_installation
  changed_when: flooddrop_installation.stdout != ""
