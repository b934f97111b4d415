package dev.vatline.platform.netty;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A bounded set of connections. When it is full the oldest goes, so holding connections open keeps nobody out. A machine that
 * has its share gives up its own oldest, so nor does dialling fast.
 */
public final class WaitingRoom<T> {
    private final int most;
    private final SequencedMap<T, Object> machines = new LinkedHashMap<>();
    private final Map<Object, SequencedSet<T>> byMachine = new HashMap<>();

    public WaitingRoom(int most) {
        this.most = most;
    }

    /** Stands for a channel's other end, whatever its port. */
    public static Object machineOf(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress far ? far.getAddress() : channel;
    }

    /** Returns the one that had to leave for it, if any. */
    public @Nullable T add(T connection, Object machine) {
        T oldest = null;
        if (machines.size() == most) {
            SequencedSet<T> own = byMachine.getOrDefault(machine, new LinkedHashSet<>());
            oldest = (own.size() * byMachine.size() >= most ? own : machines.sequencedKeySet()).getFirst();
            remove(oldest);
        }
        machines.put(connection, machine);
        byMachine.computeIfAbsent(machine, _ -> new LinkedHashSet<>()).add(connection);
        return oldest;
    }

    public void remove(T connection) {
        Object machine = machines.remove(connection);
        if (machine != null) {
            byMachine.computeIfPresent(machine, (_, own) -> own.remove(connection) && own.isEmpty() ? null : own);
        }
    }

    public Set<T> all() {
        return Collections.unmodifiableSet(machines.keySet());
    }
}
