// Mirrors the orders of a dagkv node into SQLite, and prints each technician's open orders. Each run continues where the last one ended.
// See docs/changes.md for the commands. A token with read access suffices.
import sqlite from "node-sqlite3-wasm";
import createClient from "openapi-fetch";
import type { components, paths } from "./api.js";

type Change = components["schemas"]["Change"] | components["schemas"]["Error"];
type KeyRecord = components["schemas"]["Record"];

const client = createClient<paths>({ baseUrl: `http://${process.env.DAGKV_API}`, headers: { Authorization: `Bearer ${process.env.DAGKV_TOKEN}` } });
const database = new sqlite.Database(process.argv[2] ?? "orders.db");

// A deleted key keeps its row, with a null value, since an edit that has lost to the deletion can still arrive.
function applyRecord({ key, version, value }: KeyRecord): void {
	database.run("INSERT INTO orders VALUES (?1, ?2, ?3) ON CONFLICT (key) DO UPDATE SET version = ?2, value = ?3 WHERE version <= ?2", [
		key,
		version,
		value ?? null,
	]);
}

function applyChange(change: Change): void {
	if ("error" in change) throw new Error(`the feed has failed: ${change.error.message}`);
	if ("cursor" in change) {
		// The cursor commits together with the lines before it.
		database.run("REPLACE INTO feed VALUES (1, ?)", [change.cursor]);
		database.exec("COMMIT; BEGIN");
		return;
	}
	if ("gap" in change && change.reset) database.exec("DELETE FROM orders");
	for (const record of change.operations) applyRecord(record);
	for (const purge of "merged" in change ? [] : (change.purges ?? [])) {
		database.run("DELETE FROM orders WHERE key = ? AND version <= ?", [purge.key, purge.version]);
		if (purge.winner) applyRecord(purge.winner);
	}
}

async function* readLines(body: ReadableStream<Uint8Array>): AsyncGenerator<string> {
	const decoder = new TextDecoder();
	let rest = "";
	for await (const chunk of body as unknown as AsyncIterable<Uint8Array>) {
		const lines = (rest + decoder.decode(chunk, { stream: true })).split("\n");
		rest = lines.pop() ?? "";
		yield* lines;
	}
}

async function mirrorFeed(): Promise<void> {
	const since = database.get("SELECT cursor FROM feed")?.cursor?.toString();
	const options = { params: { query: { prefix: "orders/", gaps: true } }, parseAs: "stream" } as const;
	// A cursor can be too long for a URL, so it is the body.
	const { data, error, response } = await (since
		? client.POST("/v1/changes", { ...options, body: since, bodySerializer: (body) => body })
		: client.GET("/v1/changes", options));
	if (response.status === 410 && since) {
		database.exec("DELETE FROM orders; DELETE FROM feed");
		return mirrorFeed();
	}
	if (!data) throw new Error(`the node has refused the feed with status ${response.status}: ${error?.error.message}`);
	for await (const line of readLines(data)) applyChange(JSON.parse(line));
}

try {
	database.exec(`CREATE TABLE IF NOT EXISTS orders (key TEXT PRIMARY KEY, version TEXT NOT NULL, value TEXT);
		CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY, cursor TEXT NOT NULL); BEGIN`);
	await mirrorFeed();
	const openOrders = `SELECT value ->> '$.assignment.technician' AS technician, key, value ->> 'status' AS status FROM orders
		WHERE CASE WHEN json_valid(value) THEN value ->> 'status' != 'completed' END ORDER BY 1, 2`;
	for (const row of database.all(openOrders)) console.log(`${row.technician} ${row.key} ${row.status}`);
} finally {
	database.close(); // This discards the lines that no cursor has followed.
}
