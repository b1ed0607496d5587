CREATE TABLE undo_log (
  id SERIAL PRIMARY KEY,
  branch_id BIGINT NOT NULL,
  xid VARCHAR(128) NOT NULL,
  context VARCHAR(128) NOT NULL,
  rollback_info BYTEA NOT NULL,
  log_status INTEGER NOT NULL,
  log_created TIMESTAMP(0) NOT NULL,
  log_modified TIMESTAMP(0) NOT NULL,
  UNIQUE (xid, branch_id)
);
