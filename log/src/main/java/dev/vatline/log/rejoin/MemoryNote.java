package dev.vatline.log.rejoin;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/**
 * What a replica has synced, noted in its machine's memory before it tells anybody. That outlives the process, and cannot go back
 * with the disk. So a disk that matches it has forgotten nothing, unless the node has run on another machine meanwhile.
 *
 * <p>To rule that out, each unbroken run of notes has a random number, its <em>life</em>. A replica learns a peer's life only when
 * that peer is past the gate, and forgets it when the peer asks under another. This relies on the transport to deliver nothing from
 * one machine's process after a packet from another's.
 */
public final class MemoryNote {
    public static final int BYTES = 512;

    private static final int HEADER_BYTES = 8;
    private static final int MOST_PEERS = 16;

    private final ByteBuffer page;
    private final SequencedMap<Integer, Long> peerLives = new LinkedHashMap<>();
    private long life;
    private int term;
    /** The origin, while the replica may lack something that it has acknowledged. */
    private LogPosition synced = LogPosition.ORIGIN;

    /** A page that is blank, or half written, says nothing. */
    public MemoryNote(ByteBuffer page) {
        this.page = page;
        int length = page.getInt(0);
        if (length > 0 && length <= BYTES - HEADER_BYTES && page.getInt(4) == checksum(length)) {
            byte[] bytes = new byte[length];
            page.get(HEADER_BYTES, bytes);
            Decoder in = new Decoder(bytes);
            life = in.number();
            term = in.count();
            synced = LogPosition.decode(in);
            for (int left = in.count(); left > 0; left--) {
                peerLives.put(in.count(), in.number());
            }
        }
    }

    /** Whether a sound log that ends here has all that was acknowledged from this machine. */
    public boolean matches(LogPosition last) {
        return synced.term() > 0 && !last.isBehind(synced);
    }

    /** Forgets everything. The number must be one that the replica has never used. */
    public void beginLife(long newLife) {
        life = newLife;
        peerLives.clear();
        record(0, LogPosition.ORIGIN);
    }

    public void record(int newTerm, LogPosition newSynced) {
        term = newTerm;
        synced = newSynced;
        save();
    }

    /** Must see each message before it is answered. */
    public void heard(int member, Message message) {
        if (message instanceof Message.Alive(long peerLife)) {
            peerLives.putLast(member, peerLife);
            if (peerLives.size() > MOST_PEERS) {
                peerLives.pollFirstEntry();
            }
            save();
        } else if (message instanceof Message.Ask ask && peerLives.getOrDefault(member, ask.life()) != ask.life()) {
            peerLives.remove(member);
            save();
        }
    }

    /** Whether a member has been seen past the gate, in the life in which it last spoke. */
    public boolean knows(int member) {
        return peerLives.containsKey(member);
    }

    public long life() {
        return life;
    }

    public int term() {
        return term;
    }

    private void save() {
        Encoder out = synced.encode(new Encoder(64).number(life).number(term)).number(peerLives.size());
        peerLives.forEach((member, peerLife) -> out.number(member).number(peerLife));
        byte[] bytes = out.finish();
        page.put(HEADER_BYTES, bytes).putInt(0, bytes.length).putInt(4, checksum(bytes.length));
    }

    private int checksum(int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(page.slice(HEADER_BYTES, length));
        return (int) checksum.getValue();
    }
}
