# The gateway's cost per write

Nine in ten proposals are stale, so the cost of a rejection sets a gateway's capacity. The budget is 2 us of gateway
CPU per stale proposal over batched gRPC.

All figures are the CPU time of one gateway process from `cargo bench -p folkring --bench gateway`, with a release
server on 8 cores at a load average of 60 to 110. That load inflates every context switch, so they are upper bounds.
The benchmark repeats one four-leg proposal, so the stale filter has no cache miss.

## Design

A stream task decodes and hashes a whole batch and passes it to the event loop as one channel message. Results return
through one channel per stream and are encoded straight into the response. A lost race has no formatted message.
Protobuf decoding still allocates each proposal's id and legs.

## First measurement, one run

| Transport | CPU per stale proposal | Kernel share |
|---|---|---|
| Stream, batches of 256 | 2.04 us | 8% |
| Stream, batches of 16, one in flight | 5.3 us | |
| Stream, batches of 1, one in flight | 47 us | |
| Unary gRPC, 32 connections | 51 us (72 in a later run) | 43% |
| HTTP/JSON, 32 connections | 107 us | 54% |

A later build, without any change below, gave 1.39, 1.73 and 1.35 us for batches of 256. The noise between runs
exceeds each gain below, so those were measured in isolation: best of 200 loops, three alternating runs.

The cost of an unbatched request is the wakeup, not the protocol: a stream with batches of one costs as much as a
unary call. The largest user-space entry of a unary call is Huffman decoding of headers, at 4.6%; HTTP has none above
1.5%. So neither path was tuned, and clients should batch.

## Attempts on the batched path

The profile showed `memmove` 12%, protobuf decoding 14%, BLAKE3 9%, `SmallVec::extend` 8% and the allocator 5%.

| Change | Before | After | Kept |
|---|---|---|---|
| Encode the request key into an array instead of a `SmallVec` | 157-167 ns | 34-41 ns | Yes |
| Encode the hashed body byte by byte instead of one `memcpy` per integer | 145-149 ns | 138-153 ns | No: a wrong guess about the `memmove` share |

Not tried: a hand-written proposal decoder. It could save at most a fifth, and would be a second definition of the
schema.

## Bounds that one message's size does not give

- A 4 MiB batch of empty writes holds two million of them. The gateway counts entries before it decodes any.
- A connection can hold 1,024 incomplete messages, so incomplete requests are also limited per subject.
- 10,000 offer ids can name ten million alternatives, so that read proceeds in steps and stops at one million.

## On quiet cores, with cache misses

The same benchmark on 8 quiet cores, one run, with the intake of `overload.md`: 1.15 us for the repeated proposal. With
five legs scattered over 600,000 offers, of which only the last is stale, it is 1.55 us. The event loop prefetches the filter's
entries four writes ahead; the gain of that alone was not measured.

## The tail of unbatched HTTP

`single_machine.py http` had p99 254 ms at a p50 of 7.5. A repetition showed one episode of about 1.5 s in which
all requests waited, while the time inside the cluster stayed at 5 ms. With a separate thread for the generator's write connections and no
change to the gateway's HTTP path, p99 was 13 ms, and 8.8 ms with four workers. So the queue was most likely in the
generator. Each gateway's event loop is 75% busy at these 17,000 requests/s in all.

## A write gateway at scale 7

On 100 one-core servers, a write gateway computed for 25% of its time at 28,000 requests/s, which looked like 9 us per request. But it also follows
the log, with eight transactions per request. `folkring-role-driver` loaded one such gateway on one core, at 25,000 requests/s and 220,000
transactions/s, with the driver's feed removed. The machine had a load average above 50, so only the shares of `perf` are meaningful.

| Share of the samples | Two runs | Two runs with the filter on huge pages |
|---|---|---|
| Writing the filter's table of 256 MiB | 10.3%, 9.1% | 5.6%, 5.6% |
| Decoding the log for the filter | 5.2%, 5.3% | 6.3%, 5.5% |
| Looking a proposal up in the filter | 1.2%, 0.9% | 1.1%, 1.0% |
| The kernel | 20%, 19% | 21%, 21% |

So huge pages save about 4% of the gateway's CPU. They are used only for a filter that the planned load has enlarged, because they make all of it resident.
The rest is flat: the allocator has 7%, the hash maps of pending writes 7%, `memmove` 5%, and no other function more than 2%. Replacing those maps by
a ring indexed by the ticket was not tried.
