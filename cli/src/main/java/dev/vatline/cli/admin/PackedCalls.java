package dev.vatline.cli.admin;

import dev.vatline.base.Names;
import dev.vatline.kernel.host.CutReader;
import dev.vatline.runtime.service.ServiceContents;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.values.PlainValues;
import dev.vatline.values.directory.Order;
import dev.vatline.values.service.LaneMessages;
import dev.vatline.wire.Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds programs' calls where services and hosts carry them inside their own. It must first hear the whole backup. */
final class PackedCalls implements CutReader.Listener {
    private final Set<Long> services = new HashSet<>();
    private final Map<Long, String> classesInServices = new HashMap<>();

    @Override
    public void vat(long vat, String name, String program, int kernel) {
        if (ServiceProgram.isNamed(program)) {
            services.add(vat);
        }
    }

    @Override
    public void object(long vat, long object, Value state) {
        if (isService(vat)) {
            classesInServices.put(object, PlainValues.label(state.bytes()).intern());
        }
    }

    boolean isService(long vat) {
        return services.contains(vat);
    }

    /** The programs' calls that a message stands for, which is most often only itself. */
    List<Value> inCall(long target, Value message) {
        if (Names.isHost(target)) {
            return forHost(message);
        }
        String className = classesInServices.get(target);
        if (className == null) {
            return Names.isPromise(target) ? inCallOnAPromise(message) : LaneMessages.asWritten(message);
        }
        return ServiceContents.isLane(className) ? LaneMessages.asWritten(message) : ServiceContents.callersIn(message);
    }

    /** The same, for a promise, which may be that of a lane or of a service's queue. */
    static List<Value> inCallOnAPromise(Value message) {
        return ServiceContents.isForAQueue(message)
                ? ServiceContents.callersIn(message)
                : LaneMessages.asWritten(message);
    }

    List<Value> inRow(long object, String table, Value row) {
        return ServiceContents.keepsCallers(classesInServices.getOrDefault(object, ""), table)
                ? PlainValues.packedIn(row)
                : List.of();
    }

    /** A request for a vat has the call to its constructor. */
    static List<Value> forHost(Value message) {
        return PlainValues.packedIn(message).stream()
                .filter(packed -> PlainValues.label(packed.bytes()).equals(Order.CONSTRUCTOR))
                .toList();
    }
}
