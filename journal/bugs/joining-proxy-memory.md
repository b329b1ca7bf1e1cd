# A joining proxy took a gateway's memory

**Found by** a model that ran the [benchmark on 300 machines](../three-hundred-machines.md#lost-machines), three of which vanished.

**Symptom.** A machine with a joining proxy and a gateway used 3.4 of its 3.9 GiB. That the lost machines ran out of memory is plausible, but not confirmed.

**Cause.** A proxy on a spare ignored the spare's gateway when it computed its budget, because that gateway stops once the proxy is warm. Until then both
ran, and the proxy reserved two thirds of the memory.

**Fix.** A gateway counts like any other neighbour, so the proxy starts with a quarter. When the gateway has stopped, the budget rises. A cache that has reserved
its memory or has evicted offers cannot use the increase, and starts again. Stopping the gateway first would avoid that, but it is the machine's only source of maps
and health reports until the proxy runs.

**Cost.** With a planned book of 25 million offers or more, such a proxy copies the book twice, and sends more checks to the shards meanwhile. This was not measured.

**Test.** `proxy_on_a_spare_takes_its_whole_budget_only_after_the_gateway_has_stopped` replaces a test that expected the larger budget beside the gateway.
