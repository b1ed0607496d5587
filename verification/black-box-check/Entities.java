import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.MappedSuperclass;
import jakarta.persistence.Table;
import jakarta.persistence.Version;

/** The mapping of the tables of a {@link ServerDatabase}. */
final class Entities {
  @MappedSuperclass
  abstract static class Account {
    @Id long id;
    long balance;

    /** Identifies the last write, so that a reader records which write it has seen. */
    @Column(name = "write_id")
    long writeId;
  }

  @Entity
  @Table(name = "versioned_account")
  static class VersionedAccount extends Account {
    @Version long version;
  }

  /** Is only read with a pessimistic lock. */
  @Entity
  @Table(name = "locked_account")
  static class LockedAccount extends Account {}

  /** Is read without a lock, so the isolation level permits a lost update. */
  @Entity
  @Table(name = "plain_account")
  static class PlainAccount extends Account {}

  @Entity(name = "Stock")
  @Table(name = "stock")
  static class Stock {
    @Id long id;
    long quantity;
  }

  @Entity
  @Table(name = "ledger_entry")
  static class LedgerEntry {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    @Column(name = "write_id")
    long writeId;
  }

  private Entities() {}
}
