---
- name: Check the variables of the enrollment
  ansible.builtin.assert:
    that: flooddrop_site is defined and flooddrop_api_url is defined
    fail_msg: >-
      {{ flooddrop_fleet_directory }}/hosts has no {{ flooddrop_host_name }}.
      To enroll that host, set flooddrop_site and flooddrop_api_url.
    quiet: true

- name: Build the command that joins the fleet
  ansible.builtin.set_fact:
    flooddrop_join_command: >-
      {{ ["flooddrop", "join", flooddrop_api_url, "--name", flooddrop_host_name,
          "--token-file", "invitation-" ~ flooddrop_site, "--output", "files"] + flooddrop_join_arguments }}

- name: Look for an earlier invitation
  ansible.builtin.stat:
    path: "{{ flooddrop_source_directory }}/invitation-{{ flooddrop_site }}"
  register: flooddrop_earlier_invitation

# The host may be enrolled already, so only an invitation that has ended is replaced.
- name: Continue an interrupted enrollment
  ansible.builtin.command:
    chdir: "{{ flooddrop_source_directory }}"
    argv: "{{ flooddrop_join_command }}"
    creates: files/agent.toml
  when: flooddrop_earlier_invitation.stat.exists
  register: flooddrop_continuation
  failed_when:
    - flooddrop_continuation.rc != 0
    - flooddrop_continuation.stderr is not search("unauthorized|UnknownIssuer")

- name: Get an invitation
  when: flooddrop_continuation.rc | default(1) != 0
  block:
    - name: Invite the host
      ansible.builtin.command:
        argv: [flooddrop, host, invite, --site, "{{ flooddrop_site }}"]
      environment:
        FLOODDROP_API_URL: "{{ flooddrop_api_url }}"
        FLOODDROP_TOKEN_FILE: "{{ flooddrop_token_file }}"
      delegate_to: localhost
      become: false
      register: flooddrop_invitation
      changed_when: true
      failed_when: false
      no_log: true

    - name: Report a refused invitation
      ansible.builtin.fail:
        msg: "{{ flooddrop_invitation.stderr | default('') or flooddrop_invitation.msg }}"
      when: flooddrop_invitation.rc != 0

    - name: Copy the invitation
      ansible.builtin.copy:
        content: "{{ flooddrop_invitation.stdout }}"
        dest: "{{ flooddrop_source_directory }}/invitation-{{ flooddrop_site }}"
        mode: "0600"
      no_log: true

- name: Join the fleet
  ansible.builtin.command:
    chdir: "{{ flooddrop_source_directory }}"
    argv: "{{ flooddrop_join_command }}"
    creates: files/agent.toml
