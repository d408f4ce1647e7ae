\set first random_zipfian(1, 500, 1.01)
\set second random(501, 1000)
\set amount random(1, 100)
BEGIN;
SELECT balance FROM locking_accounts WHERE id = :first FOR UPDATE;
SELECT balance FROM locking_accounts WHERE id = :second FOR UPDATE;
UPDATE locking_accounts SET balance = balance - :amount WHERE id = :first;
UPDATE locking_accounts SET balance = balance + :amount WHERE id = :second;
INSERT INTO locking_transfers (source_id, target_id, amount) VALUES (:first, :second, :amount);
COMMIT;
