package dev.vatline.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A Linux TUN device: what is routed to it can be read here, as IP packets. One thread may read, and one write. */
final class Tunnel {
    private static final String DEVICES = "/dev/net/tun";
    private static final int READ_WRITE_CLOSE_ON_EXEC = 0x80002;
    private static final long CREATE = 0x400454ca;
    private static final short BARE_IP_PACKETS = 0x1001;
    private static final int NAME_BYTES = 16;
    private static final int REQUEST_BYTES = 40;
    private static final int PACKET_BYTES = 2048;

    private static final MethodHandle OPEN = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CONTROL = function(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final FunctionDescriptor TRANSFER = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle READ = function("read", TRANSFER);
    private static final MethodHandle WRITE = function("write", TRANSFER);

    private final MemorySegment readBuffer = Arena.global().allocate(PACKET_BYTES);
    private final MemorySegment writeBuffer = Arena.global().allocate(PACKET_BYTES);
    private final int descriptor;

    /** The device lasts as long as this process. */
    Tunnel(String name) {
        MemorySegment request = Arena.global().allocate(REQUEST_BYTES, Long.BYTES);
        request.setString(0, name);
        request.set(JAVA_SHORT, NAME_BYTES, BARE_IP_PACKETS);
        boolean created;
        try {
            descriptor = (int) OPEN.invokeExact(Arena.global().allocateFrom(DEVICES), READ_WRITE_CLOSE_ON_EXEC);
            created = descriptor >= 0 && (int) CONTROL.invokeExact(descriptor, CREATE, request) == 0;
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
        if (!created) {
            throw new IllegalStateException("real loss needs the right to use " + DEVICES);
        }
    }

    /** Waits for a packet. It is empty if a signal ended the wait. */
    byte[] read() {
        try {
            long count = (long) READ.invokeExact(descriptor, readBuffer, (long) PACKET_BYTES);
            return readBuffer.asSlice(0, Math.max(0, count)).toArray(JAVA_BYTE);
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** Hands a packet to the system, as if it had arrived. One that the system refuses is lost, as on any network. */
    void write(byte[] packet) {
        MemorySegment.copy(packet, 0, writeBuffer, JAVA_BYTE, 0, packet.length);
        try {
            long _ = (long) WRITE.invokeExact(descriptor, writeBuffer, (long) packet.length);
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
