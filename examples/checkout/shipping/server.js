// A participant in Node.js. Its pool takes the variables PGHOST, PGPORT, PGUSER and PGPASSWORD.
import { readFile } from "node:fs/promises";
import { OutcomeUnknownError, Quorate } from "@quorate/client";
import express from "express";
import pg from "pg";

const {
  PORT = "8083",
  GATEWAY_URL = "http://127.0.0.1:7460",
  STOCK_URL = "http://127.0.0.1:8081",
} = process.env;

const pool = new pg.Pool({ database: "shipping", max: 32, connectionTimeoutMillis: 5000 });
pool.on("error", (failure) => console.warn(`An idle connection was lost: ${failure.message}`));
await pool.query(await readFile(new URL("shipping.sql", import.meta.url), "utf8"));

const quorate = new Quorate({
  gatewayUrl: GATEWAY_URL,
  participantHosts: [new URL(STOCK_URL).host],
});
const database = quorate.wrapPool(pool);

async function insertShipment(customerId, orderId) {
  const { rows } = await database.query(
    "INSERT INTO shipment (customer_id, order_id) VALUES ($1, $2) RETURNING id",
    [customerId, orderId],
  );
  return rows[0].id;
}

const app = express();
app.use(quorate.createMiddleware(), express.json());

// It joins the transaction of a checkout, and fails without one.
app.post("/shipments", async (request, response) => {
  response.json(await insertShipment(request.body.customerId, request.body.orderId));
});

// It begins a transaction, in which the Java stock service takes part.
app.post("/replacements", async (request, response) => {
  const { customerId, sku } = request.body;
  try {
    const shipmentId = await quorate.runTransaction({ timeoutMs: 10_000 }, async () => {
      const id = await insertShipment(customerId, null);
      const debit = await quorate.fetch(`${STOCK_URL}/debits`, {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body: JSON.stringify([{ sku, quantity: 1 }]),
      });
      if (!debit.ok) {
        throw new Error(`The stock service responded with ${debit.status}`);
      }
      return id;
    });
    response.json(shipmentId);
  } catch (failure) {
    // After an unknown outcome the shipment may exist, so the caller must not simply repeat it.
    const isUnknown = failure instanceof OutcomeUnknownError;
    response
      .status(isUnknown ? 504 : 409)
      .type("text")
      .send(failure.message);
  }
});

app.get("/shipments", async (request, response) => {
  response.json((await database.runLocal(() => database.query("SELECT * FROM shipment"))).rows);
});

app.listen(Number(PORT), "127.0.0.1", (failure) => {
  if (failure) {
    throw failure;
  }
  console.log(`The shipping service listens on port ${PORT}.`);
});
