---
argument_specs:
  main:
    short_description: Installs, enrolls, upgrades or removes an agent or a replica of flooddrop.
    options:
      flooddrop_package:
        type: path
        required: true
        description: The package of `deploy/build-deb`, on the control node.
      flooddrop_fleet_directory:
        type: path
        required: true
        description: The output of `flooddrop init`, on the control node. A host that it lacks is enrolled.
      flooddrop_state:
        choices: [present, absent]
        default: present
        description: With `absent`, the node's unit and keys are removed. Its data stays, and it is not revoked.
      flooddrop_host_name:
        description: The node's name in the fleet. The default is its name in Ansible's inventory.
      flooddrop_bootstrap:
        type: bool
        default: false
        description: Only for the first start of a new fleet's replicas.
      flooddrop_site:
        description: The site that the host joins.
      flooddrop_api_url:
        description: The API of any agent, which the control node and a joining host can both reach.
      flooddrop_token_file:
        type: path
        description: An operator's token, which stays on the control node. The default is that of the fleet's directory.
      flooddrop_join_arguments:
        type: list
        elements: str
        default: []
        description: Further arguments of `flooddrop join`, such as `--address` and `--interface`.
      flooddrop_source_directory:
        type: path
        description: Where the host keeps its files and their install script.
