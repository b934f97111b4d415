# Saved data of version 6

No saved folder was of cluster version 6, so no test showed that what 0.6.0 added opens in a later release.

5aeaba948 (release 0.6.0) wrote `testing/simulator/src/test/data/format-6-*` in one run of `SavedTopicsTest.leaveWork`, with its main code unchanged. Its own build passed the same test on them, without the raise.

| Folder | Size | What it is |
|---|---|---|
| `topics` | 715 KB | Three nodes' folders. RocksDB's `LOG` files, which are only diagnostic text, are left out. |
| `backup` | 61 KB | A backup of the same state |
| `archive` | 239 KB | One full copy from before the work, and the logs and cuts that follow. It is sealed as the simulator seals, so it does not test encryption. |

Each has a topic whose two subscribers are at different places, a topic with no subscriber, stories that are finished and not, lanes that run and rest with calls behind them, a session's keys with and without a result, a posted key, a paused vat, a trial, and a round with one call answered, one waiting and one not sent. No vat is moving, and there is one region.

`SavedTopicsTest` opens each twice. One run finishes the work at version 6 and then raises it, and the other raises it first.

**Wrong guess.** The first archive was stepped only before and after the work. It made a second full copy, so its last cut had none of the work in a log. It is now stepped between the stages, and the test checks that the last cut rests on the first copy.
