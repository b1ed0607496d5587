--liquibase formatted sql

--changeset test:1
CREATE TABLE entry (name TEXT PRIMARY KEY NOT NULL);
