package dev.quorate.seata;

/**
 * The measurements of one load after its warm-up. The components are the keys of the report.
 *
 * @param settledPerS arrivals that committed and whose phase two completed, however much later
 * @param commitShare commits over the arrivals whose plan ends in a commit; refusals are failures
 * @param p50Ms latency of commits, from the scheduled arrival to the reply
 * @param phaseTwoPerS commits whose last phase-two order came during the measured interval; if it
 *     is below {@code settledPerS}, the backlog grew and the rate is not sustainable
 * @param backlogDrainS time from the end of the load to the last phase-two order
 * @param concurrency the limit on open transactions
 */
record Figures(
    double offeredPerS,
    double settledPerS,
    double commitShare,
    double p50Ms,
    double p99Ms,
    double coordinatorCpuUsPerTransaction,
    double totalCpuUsPerTransaction,
    double phaseTwoPerS,
    double backlogDrainS,
    int concurrency) {}
