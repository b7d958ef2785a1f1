# libxdp-component-left-behind

Found by an independent test on real processes, in a Linux 6.1 guest.

- Symptom: An interface that was no longer configured kept the filter's component, even after `--detach`. So did the first interface of a start that failed at the second. A generic dispatcher raised no alert, and a start failed while another `xdp-loader` ran.
- Cause: Unlike a link, a component outlives its pin and its process. Debian 12's loader does not wait for its lock.
- Fix: Components are found by their pins, one without a pin is unloaded on failure, a generic dispatcher raises `generic_xdp`, and the loader is retried for 5 s.
- Test: `libxdp_leaves_no_component_behind_and_reports_generic_xdp`.
