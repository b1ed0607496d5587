CREATE TABLE IF NOT EXISTS shipment (
  id BIGSERIAL PRIMARY KEY,
  customer_id BIGINT NOT NULL,
  order_id BIGINT -- NULL for a replacement
);
