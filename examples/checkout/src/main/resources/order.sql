CREATE TABLE IF NOT EXISTS purchase_order (
  id BIGSERIAL PRIMARY KEY,
  customer_id BIGINT NOT NULL,
  total BIGINT NOT NULL,
  status VARCHAR(16) NOT NULL,
  version BIGINT NOT NULL
);
CREATE TABLE IF NOT EXISTS order_line (
  id BIGSERIAL PRIMARY KEY,
  order_id BIGINT NOT NULL REFERENCES purchase_order,
  sku VARCHAR(32) NOT NULL,
  quantity INTEGER NOT NULL
);
CREATE INDEX IF NOT EXISTS order_line_order_id ON order_line (order_id);
