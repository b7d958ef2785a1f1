---
- name: Check the variables of the enrollment
  ansible.builtin.assert:
    that: flooddrop_site is defined and flooddrop_api_url is defined
    fail_msg: >-
      {{ flooddrop_fleet_directory }}/hosts has no {{ flooddrop_host_name }}.
      To enroll that host, set flooddrop_site and flooddrop_api_url.
    quiet: true

# An interrupted enrollment continues with the same invitation.
- name: Look for an earlier invitation
  ansible.builtin.stat:
    path: "{{ flooddrop_source_directory }}/files/pending-key.pem"
  register: flooddrop_pending_key

- name: Get an invitation
  when: not flooddrop_pending_key.stat.exists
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
        dest: "{{ flooddrop_source_directory }}/invitation"
        mode: "0600"
      no_log: true

- name: Join the fleet
  ansible.builtin.command:
    chdir: "{{ flooddrop_source_directory }}"
    argv: >-
      {{ ["flooddrop", "join", flooddrop_api_url, "--name", flooddrop_host_name,
          "--token-file", "invitation", "--output", "files"] + flooddrop_join_arguments }}
    creates: files/agent.toml
