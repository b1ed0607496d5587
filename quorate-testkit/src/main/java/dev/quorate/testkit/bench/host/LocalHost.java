package dev.quorate.testkit.bench.host;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.bench.worker.RunSpec;
import dev.quorate.testkit.check.CheckResult;
import dev.quorate.testkit.check.SafetyChecker;
import dev.quorate.testkit.cluster.Directories;
import dev.quorate.testkit.fault.FaultStage;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.workload.Fault;
import dev.quorate.testkit.workload.Phase;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** This machine's share of a run. */
public final class LocalHost implements Host {
  /** The suffix of the files that carry the initiators' evidence to the database checks. */
  public static final String BRANCH_FILE_SUFFIX = ".branches";

  private static final int CHUNK_BYTES = 4 << 20;

  private final HostContext context;
  private final OutputDirectory output;
  private final HostCoordinators coordinators;
  private final HostWorkers workers;
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();

  public LocalHost(HostContext context) {
    this.context = context;
    output = context.getOutput();
    coordinators = new HostCoordinators(context);
    workers = new HostWorkers(context);
  }

  /** Completes when the controller ends the run. */
  public CompletableFuture<Integer> getExitCode() {
    return exitCode;
  }

  @Override
  public void prepareRun(RunSpec controllerSpec, HostPlan controllerPlan) {
    if (!controllerSpec.equals(context.spec()) || !controllerPlan.equals(context.plan())) {
      throw new IllegalArgumentException(
          "its workload file, address file or options differ from the controller's");
    }
    if (coordinators.streamProcesses().findAny().isPresent()
        || workers.streamProcesses().findAny().isPresent()) {
      throw new IllegalStateException("it is still in an earlier run; restart its command");
    }
    output.deleteEarlierRun();
  }

  @Override
  public long getTimeUs() {
    return HistoryClock.getTimeUs();
  }

  @Override
  public HostState getState() {
    return new HostState(
        coordinators.awaitsStart(),
        coordinators.measureUsage(),
        workers.measureCpuTimeUs(),
        workers.getCounters(),
        Stream.concat(coordinators.streamProcesses(), workers.streamProcesses())
            .flatMap(process -> process.findUnexpectedExit().stream())
            .toList(),
        workers.listUnexpectedServiceExits());
  }

  @Override
  public void startCoordinators(boolean isFounding) {
    coordinators.startNodes(isFounding);
  }

  @Override
  public void createDatabases() {
    workers.createDatabases();
  }

  @Override
  public Map<Integer, Address> startWorkers(long clockOffsetUs) {
    return workers.startProcesses(clockOffsetUs);
  }

  @Override
  public void setClockOffsetUs(long clockOffsetUs) {
    workers.setClockOffsetUs(clockOffsetUs);
  }

  @Override
  public void setInstanceAddresses(Map<Integer, Address> addresses) {
    workers.getLoadControl().setInstanceAddresses(addresses);
  }

  @Override
  public void startLoad(List<Phase> phases, long startTimeUs) {
    workers.getLoadControl().startLoad(phases, startTimeUs);
  }

  @Override
  public void stopLoad() {
    workers.getLoadControl().stopLoad();
  }

  @Override
  public boolean awaitIdle(long timeoutMs) {
    return workers.getLoadControl().awaitIdle(timeoutMs);
  }

  @Override
  public void probeCluster() {
    workers.getLoadControl().probeCluster();
  }

  @Override
  public void applyNodeFault(int faultIndex, FaultStage stage, int nodeId) {
    coordinators.applyFault(getFault(faultIndex), stage, nodeId);
  }

  @Override
  public Map<Integer, Address> applyInstanceFault(
      int faultIndex, FaultStage stage, List<Integer> instanceIndexes) {
    return workers.applyFault(getFault(faultIndex), stage, instanceIndexes);
  }

  @Override
  public void flushDeliveries() {
    workers.flushDeliveries();
  }

  @Override
  public CheckResult checkInitiators() {
    workers.exportDatabases();
    return context.plan().hasLoadWorker()
        ? createChecker().checkInitiators("load-" + context.plan().loadWorkerIndex())
        : CheckResult.EMPTY;
  }

  @Override
  public CheckResult checkDatabases() {
    CheckResult result = createChecker().checkDatabases(context.plan().databaseIndexes());
    listHistoryFiles().stream()
        .filter(name -> name.endsWith(BRANCH_FILE_SUFFIX))
        .map(output::resolveHistoryFile)
        .forEach(Directories::deleteTree);
    return result;
  }

  @Override
  public List<String> listHistoryFiles() {
    return Directories.listEntries(output.getHistoryDirectory()).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .toList();
  }

  @Override
  public byte[] readHistoryFile(String name, long offset) {
    try (InputStream input = Files.newInputStream(output.resolveHistoryFile(name))) {
      input.skipNBytes(offset);
      return input.readNBytes(CHUNK_BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read history file " + name + ": " + e, e);
    }
  }

  @Override
  public void appendHistoryFile(String name, byte[] content) {
    Directories.appendBytes(output.resolveHistoryFile(name), content);
  }

  @Override
  public void finishRun(int code) {
    exitCode.complete(code);
  }

  private Fault getFault(int faultIndex) {
    return context.catalog().getWorkload().faults().get(faultIndex);
  }

  private SafetyChecker createChecker() {
    return new SafetyChecker(
        context.catalog(), context.spec().settings().participant(), output.getHistoryDirectory());
  }
}
