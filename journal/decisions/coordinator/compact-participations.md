# Compact participations

Status: current.

The measurements are in [the coordinators' CPU](../../measurements/state-machine-cpu.md).
