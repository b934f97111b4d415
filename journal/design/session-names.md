# Freeing a session's name

## The problem

A name's shard says which kernel has its session. Nothing told the shard of an expiry, so each name [kept a row and its first kernel](../bugs/session-names-are-never-freed.md) for ever.
Just telling it is unsafe. A process asks for the kernel and attaches later. If the name is freed in between, a second process opens it elsewhere, and each runs the same key once.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Limit the age of an attach | A machine's steady clock stops while it is suspended. |
| The shard polls, or waits on a promise that the session's end breaks | Every live session would keep a timer or an open promise in the tables, which operators would see as stuck. |
| The client attaches first, and then confirms its claim | One more round trip, and a process that dies between the two still leaks the name. |
| **The shard numbers each claim, and has the session opened itself** | Chosen. |

## The design

Each claim sends its number to the session's kernel, which makes the session if it has none. The session keeps the latest number, and its end sends that back. The shard frees the name only for its own latest.
So while a claim is on its way, the name stays with that kernel.

An attach never makes a named session. A process that finds none claims the name again a second later. The shard answers without waiting for the kernel, so connecting takes no more round trips than before.

## Costs

One more call for each `connect` to a named session, and one more small row in the shard and in the session. A session that an earlier release opened has no number until its next claim,
so a name that is never used again after the upgrade keeps its row.
