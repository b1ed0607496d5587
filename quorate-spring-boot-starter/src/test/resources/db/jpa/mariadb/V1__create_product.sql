CREATE TABLE product (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(255), price INTEGER NOT NULL, version INTEGER NOT NULL);
REPLACE INTO product (name, price, version) VALUES ('kettle', 30, 0), ('cup', 5, 0);
