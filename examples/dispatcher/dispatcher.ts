// Mirrors the orders in all datasets of a dagkv node into SQLite, and prints each technician's open orders. Each run continues where the last one ended.
// See docs/changes.md for the commands. A token with read access suffices, and limits the mirror to its datasets.
import sqlite from "node-sqlite3-wasm";
import createClient from "openapi-fetch";
import type { components, paths } from "./api.js";

type Change = components["schemas"]["Change"];
type Failure = components["schemas"]["Error"];
type KeyRecord = components["schemas"]["Record"];

const client = createClient<paths>({ baseUrl: `http://${process.env.DAGKV_API}`, headers: { Authorization: `Bearer ${process.env.DAGKV_TOKEN}` } });
const database = new sqlite.Database(process.argv[2] ?? "orders.db");

// A deleted key keeps its row, with a null value, since an edit that has lost to the deletion can still arrive.
function applyRecord(dataset: string, { key, version, value }: KeyRecord): void {
	const upsert = "INSERT INTO orders VALUES (?1, ?2, ?3, ?4) ON CONFLICT (dataset, key) DO UPDATE SET version = ?3, value = ?4 WHERE version <= ?3";
	database.run(upsert, [dataset, key, version, value ?? null]);
}

function applyChange(change: Change): void {
	const dataset = change.dataset ?? "default";
	if ("cursor" in change) {
		// The cursor commits together with the lines before it. That of "*" only repeats the others.
		if (dataset !== "*") database.run("REPLACE INTO feed VALUES (?, ?)", [dataset, change.cursor]);
		database.exec("COMMIT; BEGIN");
		return;
	}
	if ("gap" in change && change.reset) database.run("DELETE FROM orders WHERE dataset = ?", [dataset]);
	for (const record of change.operations) applyRecord(dataset, record);
	for (const purge of "merged" in change ? [] : (change.purges ?? [])) {
		database.run("DELETE FROM orders WHERE dataset = ? AND key = ? AND version <= ?", [dataset, purge.key, purge.version]);
		if (purge.winner) applyRecord(dataset, purge.winner);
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

// Returns the error that has ended the feed, if any.
async function readFeed(since: string | undefined): Promise<Failure | undefined> {
	const options = { params: { query: { dataset: "*", prefix: "orders/", gaps: true } }, parseAs: "stream" } as const;
	// A cursor can be too long for a URL, so it is the body.
	const { data, error, response } = await (since
		? client.POST("/v1/changes", { ...options, body: since, bodySerializer: (body) => body })
		: client.GET("/v1/changes", options));
	if (error?.error) return error;
	if (!data) throw new Error(`the node has refused the feed with status ${response.status}`);
	for await (const line of readLines(data)) {
		const change: Change | Failure = JSON.parse(line);
		if ("error" in change) return change;
		applyChange(change);
	}
}

// The orders of a dataset that the node has left would stay as they were.
async function removeLeftDatasets(): Promise<void> {
	const { data, error, response } = await client.GET("/v1/datasets");
	if (!data) throw new Error(`the node has refused the list of datasets with status ${response.status}: ${error?.error?.message}`);
	const heldNames = JSON.stringify(data.datasets.map((held) => held.name));
	for (const table of ["orders", "feed"]) database.run(`DELETE FROM ${table} WHERE dataset NOT IN (SELECT value FROM json_each(?))`, [heldNames]);
}

async function mirrorFeed(): Promise<void> {
	await removeLeftDatasets();
	const since = database.get("SELECT group_concat(dataset || ':' || cursor) AS since FROM feed")?.since?.toString();
	let failure = await readFeed(since);
	if (failure?.error.code === "cursor_expired" && since) {
		database.exec("DELETE FROM orders; DELETE FROM feed");
		failure = await readFeed(undefined);
	}
	if (failure) throw new Error(`the feed has failed: ${failure.error.message}`);
}

try {
	// A mirror with the tables of version 0, which had no dataset, starts again.
	if (database.get("PRAGMA user_version")?.user_version === 0) {
		database.exec(`BEGIN; DROP TABLE IF EXISTS orders; DROP TABLE IF EXISTS feed;
			CREATE TABLE orders (dataset TEXT, key TEXT, version TEXT NOT NULL, value TEXT, PRIMARY KEY (dataset, key));
			CREATE TABLE feed (dataset TEXT PRIMARY KEY, cursor TEXT NOT NULL); PRAGMA user_version = 1; COMMIT`);
	}
	database.exec("BEGIN");
	await mirrorFeed();
	const openOrders = `SELECT value ->> '$.assignment.technician' AS technician, dataset, key, value ->> 'status' AS status FROM orders
		WHERE CASE WHEN json_valid(value) THEN value ->> 'status' != 'completed' END ORDER BY 1, 2, 3`;
	for (const row of database.all(openOrders)) {
		console.log(`${row.technician} ${row.key} ${row.status}${row.dataset === "default" ? "" : ` in ${row.dataset}`}`);
	}
} finally {
	database.close(); // This discards the lines that no cursor has followed.
}
