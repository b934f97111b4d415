package dev.vatline.kernel;

import dev.vatline.kernel.flow.Costs;
import dev.vatline.kernel.frame.Steps;
import java.time.Duration;

/**
 * What an operator can tune in a kernel.
 *
 * @param cachedRows how many rows of each table stay in memory between batches
 * @param lazyMillis how long counts and closes wait for other traffic to ride on
 * @param resendMillis how long a link waits for an acknowledgment before it asks for one
 * @param sessionMillis how long a session without a name outlives its connection
 * @param lastingSessionMillis how long a named session outlives its connection
 * @param idempotencyMillis how long an idempotency key is remembered
 * @param convoyMessages how many messages of a pipeline travel together with its work. Only tests change it.
 * @param blobBytes the size from which an array is stored once for all the rows that hold it. Only tests change it.
 * @param chunkBytes the most that a link sends of a frame at once. Grants are in proportion. Only tests change it.
 */
public record Settings(
        int cachedRows,
        long lazyMillis,
        long resendMillis,
        long sessionMillis,
        long lastingSessionMillis,
        long idempotencyMillis,
        Caps caps,
        int convoyMessages,
        int blobBytes,
        int chunkBytes) {
    public static final Settings DEFAULT = new Settings(
            32_768,
            100,
            900,
            Duration.ofMinutes(10).toMillis(),
            Duration.ofDays(7).toMillis(),
            Duration.ofDays(1).toMillis());

    /**
     * How long the acknowledgment of a few small frames waits for other traffic. In a large cluster each link is quiet, and
     * these would be a third of the packets. A silent leader is still noticed before its successor is elected.
     */
    public long quietAcknowledgmentMillis() {
        return 4 * lazyMillis;
    }

    /** A lazy packet that is due within this time leaves with a seal, so that it needs no commit of its own. */
    public long earlyMillis() {
        return lazyMillis / 10;
    }

    /** As {@link #cachedRows}, or fewer if the heap has no room for so many. */
    public int rowsInMemory() {
        return (int) Math.min(cachedRows, caps.mostCachedRows());
    }

    /** With the default caps. */
    public Settings(
            int cachedRows,
            long lazyMillis,
            long resendMillis,
            long sessionMillis,
            long lastingSessionMillis,
            long idempotencyMillis) {
        this(
                cachedRows,
                lazyMillis,
                resendMillis,
                sessionMillis,
                lastingSessionMillis,
                idempotencyMillis,
                Caps.DEFAULT,
                Steps.MOST_MESSAGES,
                16 << 10,
                Costs.CHUNK_BYTES);
    }

    public Settings with(Caps newCaps) {
        return with(newCaps, convoyMessages, blobBytes, chunkBytes);
    }

    public Settings withConvoyMessages(int most) {
        return with(caps, most, blobBytes, chunkBytes);
    }

    public Settings withBlobBytes(int least) {
        return with(caps, convoyMessages, least, chunkBytes);
    }

    public Settings withChunkBytes(int most) {
        return with(caps, convoyMessages, blobBytes, most);
    }

    private Settings with(Caps newCaps, int newConvoyMessages, int newBlobBytes, int newChunkBytes) {
        return new Settings(
                cachedRows,
                lazyMillis,
                resendMillis,
                sessionMillis,
                lastingSessionMillis,
                idempotencyMillis,
                newCaps,
                newConvoyMessages,
                newBlobBytes,
                newChunkBytes);
    }
}
