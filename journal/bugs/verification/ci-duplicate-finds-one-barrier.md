# The black-box checker rejected a late duplicate that found one barrier of two

**Found by** a model, in a CI run at a load average of 40 on 32 cores.

**Symptom.** `check_phase_two` reported "The database has 1 of 2 branches". The recorder had delayed that batch by 4 s. Every row was right, and no lock or record remained.

**Cause.** The checker accepts that a late duplicate finds its barriers deleted, but recognized only the message for all of them. Barriers are deleted by branch, so a duplicate can find some.

**Fix.** Both checkers accept both messages, if the order had been applied before.

**Failed attempt.** The JPA checker first required only a delayed batch, so it would have accepted a real partial loss there. A model that reviewed the change found that.
The recorder now lists the transactions that each batch has applied.

**Test.** `check_corruptions.py` adds a partial loss before the undo, and one beside a changed row. Both remain violations.

**Not fixed.** The same run missed the bound on begins 945 times, and committed 981 of 27,000 transactions. Its writes took 600 ms from the first second, on saturated cores.
A run without other load missed it 527 times, while the host took about a tenth of the CPU; the median write took between 7 and 1,100 ms. Side by side on 16 cores each,
8c50b7a4 and 5301ec6b missed it 1,069 and 1,089 times. So that check needs nearly all of 32 cores. Its rate and limits are unchanged.
