// This program uses the client that oapi-codegen generates from docs/openapi.yaml. scripts/check-integrations runs it.
package main

import (
	"context"
	"log"
	"net/http"
	"os"
	"reflect"
	"strings"

	"app/api"
)

func requireSuccess[Response interface{ StatusCode() int }](response Response, err error) Response {
	if err != nil || response.StatusCode() != http.StatusOK {
		log.Fatalf("got the response %+v and the error %v, expected status 200", response, err)
	}
	return response
}

func requireEqual(actual, expected any) {
	if !reflect.DeepEqual(actual, expected) {
		log.Fatalf("got %v, expected %v", actual, expected)
	}
}

func main() {
	const key = "go/orders/1 å?"
	ctx := context.Background()
	client, err := api.NewClientWithResponses("http://"+os.Getenv("DAGKV_API"), api.WithRequestEditorFn(func(_ context.Context, request *http.Request) error {
		request.Header.Set("Authorization", "Bearer "+os.Getenv("DAGKV_TOKEN"))
		return nil
	}))
	if err != nil {
		log.Fatal(err)
	}

	const value = `{"status":"open","note":"leak"}`
	written := requireSuccess(client.PutValueWithBodyWithResponse(ctx, key, nil, "application/octet-stream", strings.NewReader(value)))
	requireEqual(string(requireSuccess(client.GetValueWithResponse(ctx, key, &api.GetValueParams{After: &written.JSON200.Position})).Body), value)

	requireSuccess(client.PatchDocumentWithResponse(ctx, key, &api.PatchDocumentParams{Rank: &[]string{"status:3"}}, api.PatchDocumentJSONRequestBody{"status": "done", "note": nil}))
	requireSuccess(client.ApplyBatchWithResponse(ctx, nil, api.ApplyBatchJSONRequestBody{Operations: []api.Operation{{Key: key, Patch: &map[string]any{"hours": 2}}}}))
	document, err := requireSuccess(client.GetDocumentWithResponse(ctx, key, &api.GetDocumentParams{Conflicts: new(true)})).JSON200.AsDocumentWithConflicts()
	requireEqual(err, nil)
	requireEqual(document.Value, map[string]any{"status": "done", "hours": 2.0})

	absent, err := client.GetValueWithResponse(ctx, "absent", nil)
	requireEqual(err, nil)
	requireEqual(string(absent.JSON404.Error.Code), "not_found")
	requireEqual(requireSuccess(client.GetStatusWithResponse(ctx, nil)).JSON200.Name, "depot")
}
