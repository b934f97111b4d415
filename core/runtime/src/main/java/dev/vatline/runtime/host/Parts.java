package dev.vatline.runtime.host;

import dev.vatline.runtime.vat.TableGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** What one turn of a host makes its parts from. A part keeps nothing but its tables, so a turn may make one twice. */
final class Parts {
    /** How to make the part that has some of a host's methods. */
    record Maker<P>(Class<P> type, Function<Parts, P> make) {}

    final Hosts hosts;
    private final Map<Class<?>, Record> opened = new HashMap<>();

    Parts(Hosts hosts) {
        this.hosts = hosts;
    }

    /** The tables of one job. */
    <J extends Record> J of(Class<J> job) {
        return job.cast(opened.computeIfAbsent(job, _ -> TableGroup.open(job, hosts.self(), hosts.scope())));
    }
}
