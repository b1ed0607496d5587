DO $$ BEGIN FOR n IN 1..1000 LOOP
  EXECUTE format('CREATE FUNCTION unused_function_%s(x bigint) RETURNS bigint LANGUAGE sql AS %L', n, 'SELECT x + ' || n); END LOOP; END $$;
DO $$ BEGIN FOR n IN 1..300 LOOP
  EXECUTE format('CREATE VIEW unused_view_%s AS SELECT unused_function_%s(customer_id) FROM %s',
    n, n, coalesce(to_regclass('purchase_order'), to_regclass('ledger'))); END LOOP; END $$;
