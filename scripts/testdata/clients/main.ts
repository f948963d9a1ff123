// This program uses the types that openapi-typescript generates from docs/openapi.yaml. scripts/check-integrations runs it.
import assert from "node:assert/strict";
import createClient from "openapi-fetch";
import type { paths } from "./api.js";

const client = createClient<paths>({ baseUrl: `http://${process.env.DAGKV_API}`, headers: { Authorization: `Bearer ${process.env.DAGKV_TOKEN}` } });
const key = "typescript/orders/1 å?";
const params = { path: { key } };

const value = '{"status":"open","note":"leak"}';
// Without bodySerializer, openapi-fetch would encode the value as a JSON string.
const written = await client.PUT("/v1/kv/{key}", { params, body: value, bodySerializer: (body) => body });
assert.ifError(written.error);
assert.equal((await client.GET("/v1/kv/{key}", { params: { ...params, query: { after: written.data.position } }, parseAs: "text" })).data, value);

assert.ifError((await client.PATCH("/v1/documents/{key}", { params: { ...params, query: { rank: ["status:3"] } }, body: { status: "done", note: null } })).error);
assert.ifError((await client.POST("/v1/batch", { body: { operations: [{ key, patch: { hours: 2 } }] } })).error);
assert.deepEqual((await client.GET("/v1/documents/{key}", { params })).data, { status: "done", hours: 2 });

assert.equal((await client.GET("/v1/kv/{key}", { params: { path: { key: "absent" } } })).error?.error.code, "not_found");
assert.equal((await client.GET("/v1/status")).data?.name, "depot");
