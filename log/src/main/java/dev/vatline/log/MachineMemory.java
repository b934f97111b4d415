package dev.vatline.log;

import dev.vatline.log.rejoin.MemoryNote;
import java.nio.ByteBuffer;

/** Memory that outlives a process, but not a reboot, and that no copy of a disk includes. */
public interface MachineMemory {
    /** Keeps nothing, so that every restart counts as a reboot. */
    MachineMemory NONE = _ -> ByteBuffer.allocate(MemoryNote.BYTES);

    /** The page for a group's {@link MemoryNote}, which is blank at first. */
    ByteBuffer page(int group);
}
