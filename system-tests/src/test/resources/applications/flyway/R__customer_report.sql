CREATE OR REPLACE VIEW customer_report AS
  SELECT describe_customer(customers) AS description FROM customers;
