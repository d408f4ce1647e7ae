DROP TABLE IF EXISTS locking_seats, locking_purchases, locking_transfers, locking_accounts;
CREATE TABLE locking_seats (
  section int, number int, status text NOT NULL DEFAULT 'free', buyer int,
  PRIMARY KEY (section, number));
-- The sizes follow the demand, so that no section sells out within 300,000 transactions.
INSERT INTO locking_seats SELECT section, generate_series(1, 100000 / section) FROM generate_series(1, 20) section;
CREATE INDEX ON locking_seats (section, number) WHERE status = 'free';
CREATE TABLE locking_purchases (id bigserial PRIMARY KEY, show_id int NOT NULL, buyer int NOT NULL);
CREATE INDEX ON locking_purchases (show_id, buyer);
CREATE TABLE locking_accounts (id int PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO locking_accounts SELECT generate_series(1, 1000), 1000000;
CREATE TABLE locking_transfers (
  id bigserial PRIMARY KEY, source_id int NOT NULL, target_id int NOT NULL, amount int NOT NULL);
ANALYZE locking_seats, locking_purchases, locking_accounts, locking_transfers;
