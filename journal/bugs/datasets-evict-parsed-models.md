# Reads of eight datasets parsed their models again and again

**Found by** a model tester of the clients.

**Symptom.** On a tablet with 8 datasets, which was building 16 indexes for each, a get took 115 ms instead of 0.4 ms. A quarter of the CPU time was in `valuemodel.Parse`.

**Cause.** The process kept three parsed models, and each garbage collection empties the pools of decoders that refer to the others.

**Fix.** It also keeps further models while all fit into 16 MiB, which is about what three of the largest take. A parsed model of 33,000 generated orders has 0.8 MB, and one of 200,000 has 1.9 MB.

**Other places.** None has such a cache.

**Cost.** Replaced models stay until they are evicted, so a node with small models keeps up to 16 MiB of them instead of three. Eight datasets with models of over 2 MB each still evict one another, and a parse takes 2.5 ms per MB.

**Tests.** `TestModelsOfEightDatasetsAreParsedOnce` and `TestParsedModelsStayWithinTheirLimits`.
One run of each build, with that load on three cores: the median get of 4 clients fell from 0.9 to 10.3 ms to 0.6 to 1.3 ms, and that of 32 clients from 40 to 16 ms.
`valuemodel.Parse` fell from 9% of the CPU time to under 0.5%, and both peaks were 143 MiB. The 115 ms did not recur. Without the building indexes, the earlier build took 0.5 ms.
