package dev.quorate.testkit.history;

import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.workload.Service;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.Table;
import dev.quorate.testkit.workload.TransactionType;
import dev.quorate.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * Numbers the databases and the instances of all services of a workload. Records, calls and fault
 * hooks name them by these indexes.
 */
public final class Catalog {
  /** A database, with the name under which the coordinators and the history know it. */
  public record Database(int index, Service service, int indexInService, ResourceName name) {}

  /** A service instance and the database that it serves. */
  public record Instance(int index, int indexInService, Database database) {
    /** Returns a name such as {@code stock.3}. */
    public String formatName() {
      return database.service().name() + "." + indexInService;
    }
  }

  private final Workload workload;
  private final List<Database> databases = new ArrayList<>();
  private final List<Instance> instances = new ArrayList<>();
  private final List<List<Instance>> instancesByDatabase = new ArrayList<>();
  private final int[] firstDatabaseIndexes;
  private final int[] firstInstanceIndexes;
  private final boolean[] takesDeltas;

  public Catalog(Workload workload) {
    this.workload = workload;
    firstDatabaseIndexes = new int[workload.services().size()];
    firstInstanceIndexes = new int[workload.services().size()];
    workload.services().forEach(this::addService);
    takesDeltas = new boolean[workload.tables().size()];
    for (TransactionType type : workload.transactionTypes()) {
      for (var branch : type.branches()) {
        takesDeltas[branch.table().index()] |= branch.statement() == Statement.COUNTER_DELTA;
      }
    }
  }

  public Workload getWorkload() {
    return workload;
  }

  public List<Database> listDatabases() {
    return Collections.unmodifiableList(databases);
  }

  public List<Instance> listInstances() {
    return Collections.unmodifiableList(instances);
  }

  /** Lists the instances that serve one database. The caller must not change the list. */
  public List<Instance> listInstances(int databaseIndex) {
    return instancesByDatabase.get(databaseIndex);
  }

  public List<Table> listTables(Database database) {
    return workload.tables().stream()
        .filter(table -> table.service().equals(database.service()))
        .toList();
  }

  public Table getTable(int tableIndex) {
    return workload.tables().get(tableIndex);
  }

  /** Returns whether any branch applies {@code counter_delta} to the table. */
  public boolean takesDeltas(int tableIndex) {
    return takesDeltas[tableIndex];
  }

  public Database getDatabase(int databaseIndex) {
    return databases.get(databaseIndex);
  }

  public Database getDatabase(Service service, int indexInService) {
    return databases.get(firstDatabaseIndexes[service.index()] + indexInService);
  }

  /** Returns the index of the database that holds {@code row} of {@code table}. */
  public int getDatabaseIndex(Table table, long row) {
    return firstDatabaseIndexes[table.service().index()]
        + (int) (row % table.service().databaseCount());
  }

  public Instance getInstance(int instanceIndex) {
    return instances.get(instanceIndex);
  }

  public Instance getInstance(Service service, int indexInService) {
    return instances.get(firstInstanceIndexes[service.index()] + indexInService);
  }

  /** Counts the rows of {@code table} that initially exist in one database of its service. */
  public static long countInitialRows(Table table, int databaseIndexInService) {
    return Math.ceilDiv(table.rowCount() - databaseIndexInService, table.service().databaseCount());
  }

  private void addService(Service service) {
    firstDatabaseIndexes[service.index()] = databases.size();
    firstInstanceIndexes[service.index()] = instances.size();
    // A service name may start with an underscore, and a resource name may not.
    String namePrefix = service.name().startsWith("_") ? "service." : "";
    for (int index = 0; index < service.databaseCount(); index++) {
      String name = String.format(Locale.ROOT, "%s%s-%02d", namePrefix, service.name(), index);
      databases.add(new Database(databases.size(), service, index, new ResourceName(name)));
      instancesByDatabase.add(new ArrayList<>());
    }
    for (int index = 0; index < service.instanceCount(); index++) {
      Instance instance =
          new Instance(
              instances.size(), index, getDatabase(service, service.getDatabaseIndex(index)));
      instances.add(instance);
      instancesByDatabase.get(instance.database().index()).add(instance);
    }
  }
}
