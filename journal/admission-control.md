# Admission control

The measurements are not complete, so `admission_control` is off by default.
