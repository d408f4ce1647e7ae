CREATE FUNCTION describe_customer(customer customers) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN upper(customer.name) || ' ' || customer.credit;
END $$;
