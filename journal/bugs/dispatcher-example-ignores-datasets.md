# The example mirror had no orders in a fleet with depots

**Found by** a model tester who followed the documents.

**Symptom.** examples/dispatcher exited with 0 and printed nothing, or got 403 with a token for one depot.

**Cause.** It read only the feed of `default`, and its tables had no dataset.

**Fix.** It reads `dataset=*`, keeps a cursor and the orders of each dataset, and drops those of a dataset that the node has left.
The first attempt took that list from the cursor of `*`, which also repeats the datasets of the request, so it asks `/v1/datasets`.

**Other places.** It ignored a void cursor that ends a response after other lines, which only the feed of all datasets has.

**Cost.** An existing mirror is rebuilt once. An order outside `default` is printed with `in DATASET`.

**Tests.** `dispatcher_example_ignores_datasets`, which scripts/check-integrations runs, since it needs the built example.
