---
# Installs or upgrades a fleet. A failed host ends the run, so that a bad release reaches few.
- name: Install the replicas
  hosts: flooddrop_replicas
  become: true
  serial: 1
  max_fail_percentage: 0
  gather_facts: false
  roles: [flooddrop]

# In random order, a tenth of the fleet is about a tenth of each site.
- name: Install the agents
  hosts: flooddrop_agents
  become: true
  order: shuffle
  serial: [1, 10%]
  max_fail_percentage: 0
  gather_facts: false
  roles: [flooddrop]
