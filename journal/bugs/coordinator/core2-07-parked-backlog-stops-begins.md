# Parking an admitted backlog exceeded the memory budget

**Found by.** A model, testing the real system (core2/07).

**Symptom.** 25,000 undos were parked after a rebind, and nodes with 512 MiB refused every begin.

**Cause.** Each parked order was charged the longest possible description, and nothing limited the descriptions.

**Fix.** Their real length is charged. A resource keeps about 1 MiB of them, and parks further orders without one.

**Test.** `PhaseTwoTest#parkingABacklogAddsLittleMemory` (coordinator).
