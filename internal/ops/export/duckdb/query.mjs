// Runs the query that is its argument, and prints each row on a line.
import { DuckDBInstance } from "@duckdb/node-api";

const connection = await (await DuckDBInstance.create()).connect();
for (const row of (await connection.runAndReadAll(process.argv[2])).getRows()) {
  console.log(row.map(String).join(" "));
}
