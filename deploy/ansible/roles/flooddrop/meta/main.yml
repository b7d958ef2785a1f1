---
galaxy_info:
  role_name: flooddrop
  namespace: flooddrop
  author: flooddrop maintainers
  description: Installs, enrolls, upgrades or removes an agent or a replica of flooddrop.
  license: Apache-2.0
  min_ansible_version: "2.14"
  platforms:
    - name: Debian
      versions: [all]
dependencies: []
