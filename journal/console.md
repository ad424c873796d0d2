# Console

## Problem

Each refresh replaced its panel, which reset the scroll position, the focus and any selected text. Search matched only a case-sensitive prefix, and showed one page.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Refresh | Render the panel anew, and patch the page by key in 35 lines. | A framework or a patching library: a JavaScript build, or a vendored copy, for one function. Restoring scroll and focus afterwards: a text selection cannot be restored reliably. |
| Search | Each shard scans its names, and returns a page of matches. | An n-gram index: memory in every replica, for a query that only people make. Filtering in the browser: every name would be sent for each search. |
| Group list and usage | A refresh interval that grows with the broker count, since both ask every broker. | No refresh, as before: a new group never appeared. |

With 400,000 topics in 16 shards on three brokers, at a load average of 34 on 32 cores, a search without a match took 66 to 190 ms, and the first page without a search
8 to 17 ms. The health query, which the console already repeated, took 148 ms. The usage page was complete 0.4 to 0.5 s after its request, with three topics that had records.

A click on the static navigation before the script has loaded does nothing. The first version of the usage test failed that way.
