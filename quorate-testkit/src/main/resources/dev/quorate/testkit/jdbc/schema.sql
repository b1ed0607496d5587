CREATE TABLE digit (n INT PRIMARY KEY);
INSERT INTO digit VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9);
CREATE TABLE account (id BIGINT PRIMARY KEY, owner VARCHAR(40), cents BIGINT, note VARCHAR(40));
INSERT INTO account SELECT a.n + 10 * b.n + 100 * c.n + 1000 * d.n + 10000 * e.n, 'an owner', 1000, 'opened'
  FROM digit a, digit b, digit c, digit d, digit e ORDER BY 1;
CREATE TABLE ledger (id SERIAL PRIMARY KEY, account_id BIGINT, cents BIGINT, note VARCHAR(40),
  created_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP);
CREATE INDEX ledger_account ON ledger (account_id);

-- The keys of TPC-C, and the columns that New-Order uses.
CREATE TABLE warehouse (w_id INT PRIMARY KEY, w_tax DECIMAL(4, 4));
INSERT INTO warehouse VALUES (1, 0.1);
CREATE TABLE district (d_w_id INT, d_id INT, d_tax DECIMAL(4, 4), d_next_o_id INT,
  PRIMARY KEY (d_w_id, d_id), FOREIGN KEY (d_w_id) REFERENCES warehouse (w_id));
INSERT INTO district SELECT 1, n, 0.05, 1 FROM digit;
CREATE TABLE customer (c_w_id INT, c_d_id INT, c_id INT, c_discount DECIMAL(4, 4), c_last VARCHAR(16), c_credit CHAR(2),
  PRIMARY KEY (c_w_id, c_d_id, c_id), FOREIGN KEY (c_w_id, c_d_id) REFERENCES district (d_w_id, d_id));
INSERT INTO customer SELECT 1, n, id, 0.2, 'BARBARBAR', 'GC' FROM digit, account WHERE id < 3000;
CREATE TABLE item (i_id INT PRIMARY KEY, i_price INT, i_name VARCHAR(24), i_data VARCHAR(50));
INSERT INTO item SELECT id, 100 + id % 9900, 'an item', 'the data of an item' FROM account;
CREATE TABLE stock (s_w_id INT, s_i_id INT, s_quantity INT, s_ytd DECIMAL(8, 2), s_order_cnt INT,
  s_data VARCHAR(50), s_dist_info CHAR(24), PRIMARY KEY (s_w_id, s_i_id),
  FOREIGN KEY (s_w_id) REFERENCES warehouse (w_id), FOREIGN KEY (s_i_id) REFERENCES item (i_id));
INSERT INTO stock SELECT 1, id, 10 + id % 91, 0, 0, 'the data of a stock row', 'district information' FROM account;
CREATE TABLE orders (o_w_id INT, o_d_id INT, o_id INT, o_c_id INT, o_entry_d TIMESTAMP, o_ol_cnt INT,
  PRIMARY KEY (o_w_id, o_d_id, o_id),
  FOREIGN KEY (o_w_id, o_d_id, o_c_id) REFERENCES customer (c_w_id, c_d_id, c_id));
CREATE TABLE new_order (no_w_id INT, no_d_id INT, no_o_id INT, PRIMARY KEY (no_w_id, no_d_id, no_o_id),
  FOREIGN KEY (no_w_id, no_d_id, no_o_id) REFERENCES orders (o_w_id, o_d_id, o_id));
CREATE TABLE order_line (ol_w_id INT, ol_d_id INT, ol_o_id INT, ol_number INT, ol_i_id INT, ol_supply_w_id INT,
  ol_quantity INT, ol_amount DECIMAL(6, 2), ol_dist_info CHAR(24), PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number),
  FOREIGN KEY (ol_w_id, ol_d_id, ol_o_id) REFERENCES orders (o_w_id, o_d_id, o_id),
  FOREIGN KEY (ol_supply_w_id, ol_i_id) REFERENCES stock (s_w_id, s_i_id));
