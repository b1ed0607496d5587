-- Quorate's tables and two undo records as release 0.1 wrote them. Do not regenerate.
CREATE OR REPLACE FUNCTION quorate_format_value(value anyelement) RETURNS text
  LANGUAGE plpgsql STABLE STRICT
  SET TimeZone = 'UTC' SET DateStyle = 'ISO' SET IntervalStyle = 'iso_8601'
  SET extra_float_digits = 3 SET bytea_output = 'hex' SET lc_monetary = 'C'
  SET search_path = pg_catalog
  AS 'BEGIN RETURN format(''%s'', value); END';

CREATE TABLE IF NOT EXISTS quorate_undo (
  transaction_id bigint NOT NULL,
  branch_id bigint NOT NULL,
  sequence_number bigint NOT NULL,
  payload bytea,
  PRIMARY KEY (transaction_id, branch_id)
);

CREATE TABLE IF NOT EXISTS quorate_resource (
  id integer PRIMARY KEY,
  resource_name varchar(128) NOT NULL,
  cluster_id varchar(128) NOT NULL,
  term bigint NOT NULL
);

INSERT INTO quorate_resource VALUES (1, '{resource}', '{cluster}', 0);

CREATE TABLE item (id INT PRIMARY KEY, name VARCHAR(20) UNIQUE, price DECIMAL(9, 2), weight DOUBLE PRECISION,
  image BYTEA, created_at TIMESTAMPTZ, attributes JSON, quantity INT, version INT);

CREATE TABLE tag (item_id INT, name VARCHAR(20), PRIMARY KEY (item_id, name),
  FOREIGN KEY (item_id) REFERENCES item (id) ON DELETE CASCADE);

INSERT INTO item VALUES (1, 'café', 1.25, 0.1, '\x00ff', '2020-01-02 03:04:05', '{"a": 1}', 10, 0),
  (2, 'tea', 2.25, 0.2, NULL, NULL, NULL, 20, 0), (3, 'milk', 3.25, 0.3, NULL, NULL, NULL, 30, 0);

INSERT INTO tag VALUES (1, 'hot');

CREATE TABLE initial_item AS SELECT * FROM item;

DELETE FROM item WHERE id = 1;

UPDATE item SET name = 'café', price = 9, version = 1 WHERE id = 2;

INSERT INTO item VALUES (4, 'new', 4.25, 0.4, '\x00ff', '2021-01-02 03:04:05', '[1]', 40, 0);

UPDATE item SET quantity = quantity - 3 WHERE id = 3;

INSERT INTO quorate_undo VALUES ({rolled_back}, 26405824,
  '\x0104020100{schema}037461670202076974656d5f6964046e616d6501020403686f740101{schema}046974656d0109026964046e616d650570726963650677656967687405696d6167650a637265617465645f61740a61747472696275746573087175616e746974790776657273696f6e01020405636166c3a903017d040403302e31050200ff0413323032302d30312d30322030333a30343a303504087b2261223a20317d01140100010202{schema}046974656d0104026964046e616d650570726963650776657273696f6e01040403746561030200e10401000405636166c3a903020384040102010001010804036e6577030201a9040403302e34050200ff0413323032312d30312d30322030333a30343a303504035b315d01500100010303{schema}046974656d0102026964087175616e74697479010601fd00');

INSERT INTO quorate_undo VALUES ({committed}, 26406504,
  '\x0101010400{schema}046974656d0102026964087175616e746974790106010700');
