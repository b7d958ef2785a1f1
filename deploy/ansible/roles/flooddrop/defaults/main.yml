---
flooddrop_state: present
flooddrop_host_name: "{{ inventory_hostname }}"
flooddrop_bootstrap: false
flooddrop_token_file: "{{ flooddrop_fleet_directory }}/token"
flooddrop_join_arguments: []
flooddrop_source_directory: /var/lib/flooddrop-install/{{ flooddrop_host_name }}
