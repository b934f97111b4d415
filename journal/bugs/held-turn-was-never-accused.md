# A turn with a large value could end leader after leader, and was never parked

Found by: a model that operated real nodes.

**How it showed.** A turn sent values of 1 MB, and applying its effects filled the heap. Five leaders in a row exited, and the [last resort](a-turn-stopped-leader-after-leader.md) never named it.

**Cause.** Such a turn is held while its values are written, and takes effect in a later step. By then it no longer counted as running, so nothing was accused, or else whichever turn had run last.

**Fix.** It counts as running again when it takes effect. So it is suspected after one exit, and parked after two.

**Cost.** Two small objects for each turn, and a hash of each message of over 4 KiB, since a held turn lets go of its message.

**Test.** `CulpritsTest.aHeldTurn*`.
