# Refusals after the loss of the leader's failure domain

## Question for a cluster

On 100 one-core servers at 1.5 times the base load, the loss of the leader's failure domain [cost up to 100,786 refusals](lost-leader-domain.md). The writes waited for credits, and no log said which
rule had lowered them. Neither the simulator nor 30 local machines reproduce it. So which rule does, on the same 100 servers, with a log line for each of the leader's samples?
