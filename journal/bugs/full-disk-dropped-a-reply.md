# A full disk threw away a post's large reply

**Found by** a model that read the code.

**How it showed.** A reply of over 8 KiB that could not be written to its file counted as no reply. So the call was posted again, or given up.

**Cause.** An error of the file was taken for one of the connection.

**Fix.** The reply then takes room for the largest one, and the rest is read into memory. While the disk is full, replies that stall can therefore delay other large ones, until their timeout.

**Test.** `ReplySpoolTest`.
