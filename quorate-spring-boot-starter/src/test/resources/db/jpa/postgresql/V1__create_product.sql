CREATE TABLE product (id BIGSERIAL PRIMARY KEY, name VARCHAR(255), price INTEGER NOT NULL, version INTEGER NOT NULL);
DO $$ BEGIN INSERT INTO product (name, price, version) VALUES ('kettle', 30, 0), ('cup', 5, 0); END $$;
