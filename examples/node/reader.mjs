// Prints the shipment count of the newest snapshot, once a second.
// Usage: npm install; pailfs mount s3://bucket/shipments /mnt/reader
//        node reader.mjs /mnt/reader/latest/shipments.duckdb
import { setTimeout } from "node:timers/promises";
import { DuckDBInstance, quotedString } from "@duckdb/node-api";

const databasePath = process.argv[2];

async function printCounts(connection) {
  for (;;) {
    // Advances every connection of the instance. Run one such statement at a time.
    await connection.run(`ATTACH OR REPLACE ${quotedString(databasePath)} AS db (READ_ONLY)`);
    const result = await connection.runAndReadAll("SELECT count(*) FROM db.shipments");
    console.log(`${result.getRows()[0][0]} shipments`);
    await setTimeout(1000);
  }
}

// A failed read can leave an instance unusable, so a restart of the mount needs a new one.
for (;;) {
  const instance = await DuckDBInstance.create(":memory:", {
    storage_block_prefetch: "ALWAYS_PREFETCH",
  });
  const connection = await instance.connect();
  await printCounts(connection).catch((error) => console.error(error.message));
  connection.closeSync();
  instance.closeSync();
  await setTimeout(1000);
}
