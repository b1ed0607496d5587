/** The keywords, types and built-in functions without effects that precede a parenthesis. */
export const HARMLESS_NAMES: ReadonlySet<string> = new Set(
  `select from where and or not in exists any all some as on using join lateral values over filter
  group by having union intersect except distinct case when then else between like ilike is limit
  offset set row array conflict key materialized returning interval rollup cube sets grouping first
  next zone char character varchar varying decimal numeric float timestamp timestamptz time date bit
  cast extract coalesce nullif greatest least count sum min max avg stddev variance bool_and bool_or
  every string_agg array_agg percentile_cont percentile_disc row_number rank dense_rank ntile lag
  lead first_value last_value abs ceil ceiling floor round trunc mod power sqrt exp ln log sign
  random lower upper length char_length character_length octet_length concat concat_ws substring
  substr trim ltrim rtrim btrim lpad rpad left right replace position strpos split_part repeat
  reverse format md5 encode decode regexp_replace regexp_like starts_with now current_timestamp
  localtimestamp clock_timestamp date_trunc date_part age to_char to_date to_timestamp to_number
  make_interval gen_random_uuid unnest generate_series cardinality array_length array_position
  array_to_string string_to_array to_json to_jsonb row_to_json json_agg jsonb_agg json_build_object
  jsonb_build_object json_build_array jsonb_build_array jsonb_set jsonb_array_elements json_object
  json_array json_arrayagg json_objectagg json_value to_tsvector to_tsquery plainto_tsquery ts_rank
  version current_database current_schema current_setting pg_get_serial_sequence pg_backend_pid
  pg_sleep`.split(/\s+/),
);
