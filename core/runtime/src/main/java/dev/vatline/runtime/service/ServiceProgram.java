package dev.vatline.runtime.service;

import dev.vatline.api.Directory;
import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Surroundings;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.kernel.turn.Unanswered;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.ObjectType;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Order;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs the services' vats of one open kernel. Each says how it is doing at every tick, for as long as it has calls. So nothing
 * needs to list them, also after a failover or a move.
 */
public final class ServiceProgram {
    /** Hears, on a kernel's loop and again and again, of a service that has calls for its HTTP address. */
    public interface Posting {
        Posting NONE = (_, _) -> {};

        /** Posts nothing, and the calls wait for however long that lasts. */
        Posting HELD = new Posting() {
            @Override
            public void isNeeded(String service, int kernel) {}

            @Override
            public boolean isHeld() {
                return true;
            }
        };

        void isNeeded(String service, int kernel);

        default boolean isHeld() {
            return false;
        }
    }

    /** A service that has not ticked for this long has been away, and finished its calls there. */
    private static final long FRESH_MILLIS = 30_000;

    /** For the rest of a batch, which is mostly its policy's address. */
    private static final int AROUND_JOBS_BYTES = 8 << 10;

    private static final ScopedValue<Running> RUNNING = ScopedValue.newInstance();
    private static final Map<String, Class<?>> CLASSES = Stream.of(CallQueue.class, Lane.class, Desk.class)
            .collect(Collectors.toMap(Class::getSimpleName, type -> type));
    private static final Code CODE = new Code() {
        @Override
        public Class<?> durableClass(String savedName) {
            return Objects.requireNonNull(CLASSES.get(savedName));
        }

        @Override
        public String savedName(ObjectType type) {
            return type.type().getSimpleName();
        }
    };

    private record Running(ServiceProgram program, TurnScope scope) {}

    private record Heard(ServiceInfo info, long root, long atMillis) {
        Unanswered asOf(long nowMillis) {
            return new Unanswered(
                    info.name(),
                    true,
                    info.waiting(),
                    info.oldestMillis() + Math.max(0, nowMillis - atMillis),
                    info.trouble());
        }
    }

    private final Topology topology;
    private final int valueBytes;
    private final Posting posting;
    private final Map<String, Heard> busy = new TreeMap<>();

    /** When each busy service last counted its workers' silence. */
    private final Map<String, Long> countedMillis = new TreeMap<>();

    public ServiceProgram(Topology topology, int valueBytes, Posting posting) {
        this.topology = topology;
        this.valueBytes = valueBytes;
        this.posting = posting;
    }

    public static Order order(String name, ServicePolicy policy, Optional<String> region, Scope scope) {
        Packed construction = Packed.of(Values.construction(Order.CONSTRUCTOR, List.of(policy), scope), scope);
        return new Order(
                name,
                Surroundings.SERVICE,
                CallQueue.class.getSimpleName(),
                Optional.empty(),
                construction,
                region,
                Optional.empty(),
                Optional.empty());
    }

    public static boolean isNamed(String program) {
        return program.equals(Surroundings.SERVICE);
    }

    /**
     * Whether a turn is a {@link Lane}'s, whose kin would overtake it. It only passes on one call of a bounded size, as the kernel
     * does outside any turn. The queue's turn for that call can be parked, and all later calls then wait.
     */
    public static boolean mustNotPark(Delivery delivery) {
        return isNamed(delivery.program()) && Lane.hasSaved(Objects.requireNonNull(delivery.state()));
    }

    public Turn run(Delivery delivery, Function<TurnScope, Directory> directories) {
        TurnScope scope = new TurnScope(delivery);
        return ScopedValue.where(RUNNING, new Running(this, scope))
                .call(() -> new TurnRunner(scope, CODE).run(directories));
    }

    public List<Unanswered> unanswered(long nowMillis, LongPredicate isHere) {
        busy.values().removeIf(heard -> nowMillis - heard.atMillis > FRESH_MILLIS || !isHere.test(heard.root));
        countedMillis.keySet().retainAll(busy.keySet());
        return busy.values().stream().map(heard -> heard.asOf(nowMillis)).toList();
    }

    /** For a host: a service in its own kernel that has calls. Finding it so needs no other kernel, which may be out of reach. */
    public Optional<Service> busyHere(String name, TurnScope host) {
        Heard heard = busy.get(name);
        boolean isHere = heard != null
                && host.delivery().residents(heard.root, 1).stream()
                        .anyMatch(vat -> vat instanceof Delivery.Resident.Named named && named.root() == heard.root);
        return Optional.ofNullable(heard)
                .filter(_ -> isHere)
                .map(it -> References.proxy(host.handle(it.root), Service.class));
    }

    static TurnScope scope() {
        return RUNNING.get().scope;
    }

    static Topology cluster() {
        return RUNNING.get().program.topology;
    }

    /** What the calls of one batch can weigh, so that it is still a value that this node can send. */
    static int mostWeight() {
        return RUNNING.get().program.valueBytes - AROUND_JOBS_BYTES;
    }

    static boolean holdsPosts() {
        return RUNNING.get().program.posting.isHeld();
    }

    /**
     * Whether this tick counts toward workers' silence. Ticks run ahead of commits, while heartbeats and their answers wait for those.
     * So one counts only once all that was sealed before the last such has committed.
     */
    static boolean countsTick(String service) {
        Map<String, Long> counted = RUNNING.get().program.countedMillis;
        Delivery delivery = scope().delivery();
        long nowMillis = delivery.timeMillis();
        if (nowMillis - delivery.committingMillis() < counted.getOrDefault(service, 0L)) {
            return false;
        }
        delivery.whenSaved(() -> counted.put(service, nowMillis));
        return true;
    }

    static void publish(ServiceInfo info) {
        ServiceProgram program = RUNNING.get().program;
        Delivery delivery = scope().delivery();
        if (info.waiting() == 0) {
            program.busy.remove(info.name());
            return;
        }
        program.busy.put(info.name(), new Heard(info, delivery.object(), delivery.timeMillis()));
        if (info.policy().endpoint().isPresent()) {
            program.posting.isNeeded(info.name(), Names.maker(delivery.fresh(Names.Kind.RECORD)));
        }
    }
}
