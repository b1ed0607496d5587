-- Quorate's tables and two undo records as release 0.1 wrote them. Do not regenerate.
CREATE PROCEDURE IF NOT EXISTS quorate_begin_branch(probe_mask BIGINT)
READS SQL DATA SQL SECURITY INVOKER
BEGIN
  SET autocommit = 0;
  IF probe_mask & 1 THEN EXECUTE quorate_probe_0; END IF;
  IF probe_mask & 2 THEN EXECUTE quorate_probe_1; END IF;
  IF probe_mask & 4 THEN EXECUTE quorate_probe_2; END IF;
  IF probe_mask & 8 THEN EXECUTE quorate_probe_3; END IF;
  IF probe_mask & 16 THEN EXECUTE quorate_probe_4; END IF;
  IF probe_mask & 32 THEN EXECUTE quorate_probe_5; END IF;
  IF probe_mask & 64 THEN EXECUTE quorate_probe_6; END IF;
  IF probe_mask & 128 THEN EXECUTE quorate_probe_7; END IF;
  IF probe_mask & 256 THEN EXECUTE quorate_probe_8; END IF;
  IF probe_mask & 512 THEN EXECUTE quorate_probe_9; END IF;
  IF probe_mask & 1024 THEN EXECUTE quorate_probe_10; END IF;
  IF probe_mask & 2048 THEN EXECUTE quorate_probe_11; END IF;
  IF probe_mask & 4096 THEN EXECUTE quorate_probe_12; END IF;
  IF probe_mask & 8192 THEN EXECUTE quorate_probe_13; END IF;
  IF probe_mask & 16384 THEN EXECUTE quorate_probe_14; END IF;
  IF probe_mask & 32768 THEN EXECUTE quorate_probe_15; END IF;
  IF probe_mask & 65536 THEN EXECUTE quorate_probe_16; END IF;
  IF probe_mask & 131072 THEN EXECUTE quorate_probe_17; END IF;
  IF probe_mask & 262144 THEN EXECUTE quorate_probe_18; END IF;
  IF probe_mask & 524288 THEN EXECUTE quorate_probe_19; END IF;
  IF probe_mask & 1048576 THEN EXECUTE quorate_probe_20; END IF;
  IF probe_mask & 2097152 THEN EXECUTE quorate_probe_21; END IF;
  IF probe_mask & 4194304 THEN EXECUTE quorate_probe_22; END IF;
  IF probe_mask & 8388608 THEN EXECUTE quorate_probe_23; END IF;
  IF probe_mask & 16777216 THEN EXECUTE quorate_probe_24; END IF;
  IF probe_mask & 33554432 THEN EXECUTE quorate_probe_25; END IF;
  IF probe_mask & 67108864 THEN EXECUTE quorate_probe_26; END IF;
  IF probe_mask & 134217728 THEN EXECUTE quorate_probe_27; END IF;
  IF probe_mask & 268435456 THEN EXECUTE quorate_probe_28; END IF;
  IF probe_mask & 536870912 THEN EXECUTE quorate_probe_29; END IF;
  IF probe_mask & 1073741824 THEN EXECUTE quorate_probe_30; END IF;
  IF probe_mask & 2147483648 THEN EXECUTE quorate_probe_31; END IF;
END;

CREATE PROCEDURE IF NOT EXISTS quorate_insert_undo(
  new_transaction_id BIGINT, new_branch_id BIGINT, new_payload LONGBLOB,
  probe_mask BIGINT, undo_commit VARCHAR(20))
MODIFIES SQL DATA SQL SECURITY INVOKER
BEGIN
  DECLARE previous_id BIGINT UNSIGNED DEFAULT LAST_INSERT_ID();
  IF probe_mask & 1 THEN EXECUTE quorate_probe_0; END IF;
  IF probe_mask & 2 THEN EXECUTE quorate_probe_1; END IF;
  IF probe_mask & 4 THEN EXECUTE quorate_probe_2; END IF;
  IF probe_mask & 8 THEN EXECUTE quorate_probe_3; END IF;
  IF probe_mask & 16 THEN EXECUTE quorate_probe_4; END IF;
  IF probe_mask & 32 THEN EXECUTE quorate_probe_5; END IF;
  IF probe_mask & 64 THEN EXECUTE quorate_probe_6; END IF;
  IF probe_mask & 128 THEN EXECUTE quorate_probe_7; END IF;
  IF probe_mask & 256 THEN EXECUTE quorate_probe_8; END IF;
  IF probe_mask & 512 THEN EXECUTE quorate_probe_9; END IF;
  IF probe_mask & 1024 THEN EXECUTE quorate_probe_10; END IF;
  IF probe_mask & 2048 THEN EXECUTE quorate_probe_11; END IF;
  IF probe_mask & 4096 THEN EXECUTE quorate_probe_12; END IF;
  IF probe_mask & 8192 THEN EXECUTE quorate_probe_13; END IF;
  IF probe_mask & 16384 THEN EXECUTE quorate_probe_14; END IF;
  IF probe_mask & 32768 THEN EXECUTE quorate_probe_15; END IF;
  IF probe_mask & 65536 THEN EXECUTE quorate_probe_16; END IF;
  IF probe_mask & 131072 THEN EXECUTE quorate_probe_17; END IF;
  IF probe_mask & 262144 THEN EXECUTE quorate_probe_18; END IF;
  IF probe_mask & 524288 THEN EXECUTE quorate_probe_19; END IF;
  IF probe_mask & 1048576 THEN EXECUTE quorate_probe_20; END IF;
  IF probe_mask & 2097152 THEN EXECUTE quorate_probe_21; END IF;
  IF probe_mask & 4194304 THEN EXECUTE quorate_probe_22; END IF;
  IF probe_mask & 8388608 THEN EXECUTE quorate_probe_23; END IF;
  IF probe_mask & 16777216 THEN EXECUTE quorate_probe_24; END IF;
  IF probe_mask & 33554432 THEN EXECUTE quorate_probe_25; END IF;
  IF probe_mask & 67108864 THEN EXECUTE quorate_probe_26; END IF;
  IF probe_mask & 134217728 THEN EXECUTE quorate_probe_27; END IF;
  IF probe_mask & 268435456 THEN EXECUTE quorate_probe_28; END IF;
  IF probe_mask & 536870912 THEN EXECUTE quorate_probe_29; END IF;
  IF probe_mask & 1073741824 THEN EXECUTE quorate_probe_30; END IF;
  IF probe_mask & 2147483648 THEN EXECUTE quorate_probe_31; END IF;
  INSERT INTO quorate_undo (transaction_id, branch_id, payload)
    VALUES (new_transaction_id, new_branch_id, new_payload);
  DO LAST_INSERT_ID(previous_id);
  IF undo_commit = 'COMMIT' THEN COMMIT; END IF;
  IF undo_commit = 'ENABLE_AUTOCOMMIT' THEN SET autocommit = 1; END IF;
END;

CREATE TABLE IF NOT EXISTS quorate_undo (
  transaction_id BIGINT NOT NULL,
  branch_id BIGINT NOT NULL,
  sequence_number BIGINT NOT NULL AUTO_INCREMENT,
  payload LONGBLOB,
  PRIMARY KEY (transaction_id, branch_id),
  KEY (sequence_number)
) ENGINE = InnoDB;

CREATE TABLE IF NOT EXISTS quorate_resource (
  id INT PRIMARY KEY,
  resource_name VARCHAR(128) NOT NULL,
  cluster_id VARCHAR(128) NOT NULL,
  term BIGINT NOT NULL
) ENGINE = InnoDB CHARACTER SET utf8mb4;

INSERT INTO quorate_resource VALUES (1, '{resource}', '{cluster}', 0);

CREATE TABLE item (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, price DECIMAL(9, 2), weight DOUBLE PRECISION,
  image BLOB, created_at TIMESTAMP NULL, attributes JSON, quantity INT, version INT);

CREATE TABLE tag (item_id INT, name VARCHAR(20), PRIMARY KEY (item_id, name),
  FOREIGN KEY (item_id) REFERENCES item (id) ON DELETE CASCADE);

INSERT INTO item VALUES (1, 'café', 1.25, 0.1, x'00ff', '2020-01-02 03:04:05', '{"a": 1}', 10, 0),
  (2, 'tea', 2.25, 0.2, NULL, NULL, NULL, 20, 0), (3, 'milk', 3.25, 0.3, NULL, NULL, NULL, 30, 0);

INSERT INTO tag VALUES (1, 'hot');

CREATE TABLE initial_item AS SELECT * FROM item;

DELETE FROM item WHERE id = 1;

UPDATE item SET name = 'café', price = 9, version = 1 WHERE id = 2;

INSERT INTO item VALUES (4, 'new', 4.25, 0.4, x'00ff', '2021-01-02 03:04:05', '[1]', 40, 0);

UPDATE item SET quantity = quantity - 3 WHERE id = 3;

INSERT INTO quorate_undo VALUES ({rolled_back}, 1,
  x'0104020100{schema}037461670202076974656d5f6964046e616d6501020403686f740101{schema}046974656d0109026964046e616d650570726963650677656967687405696d6167650a637265617465645f61740a61747472696275746573087175616e746974790776657273696f6e01020405636166c3a903017d04029a9999999999b93f050200ff0307059b1f7226f3400c04087b2261223a20317d01140100010202{schema}046974656d0104026964046e616d650570726963650776657273696f6e01040403746561030200e10401000405636166c3a903020384040102010001010804036e6577030201a904029a9999999999d93f050200ff030705b7e21c1233400c04035b315d01500100010303{schema}046974656d0102026964087175616e74697479010601fd00');

INSERT INTO quorate_undo VALUES ({committed}, 2,
  x'0101010400{schema}046974656d0102026964087175616e746974790106010700');
