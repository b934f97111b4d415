package dev.vatline.runtime.logging;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.values.Outcomes;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** The lines of the turn that one thread is running. They wait until its kernel says whether it was undone. */
public final class TurnLog {
    /** The logger of the lines that no program wrote. */
    private static final String SYSTEM = "vatline";

    private static final int MESSAGE_CHARS = 2000;
    private static final int LOGGER_CHARS = 200;
    private static final ThreadLocal<TurnLog> CURRENT = ThreadLocal.withInitial(TurnLog::new);

    private final List<LogLine> lines = new ArrayList<>();
    private final Map<String, String> context = new TreeMap<>();
    private @Nullable VatLog log;
    private @Nullable Delivery delivery;

    private TurnLog() {}

    /** Has the lines of these programs' turns go to a log. */
    public static Programs around(Programs programs, VatLog log) {
        return delivery -> CURRENT.get().run(programs, delivery, log);
    }

    /** Logs an exception that ended the turn. It runs that exception's own methods. */
    public static void failed(String origin, Throwable error) {
        write(Level.ERROR, SYSTEM, () -> "a turn failed in " + origin, error);
    }

    /** Outside a turn, as in a static initializer, it does nothing. */
    static void write(Level level, String logger, Supplier<String> message, @Nullable Throwable error) {
        TurnLog turn = CURRENT.get();
        Delivery delivery = turn.delivery;
        if (delivery == null || turn.log == null || delivery.isScout()) {
            return;
        }
        switch (turn.log.admit(delivery.vatName(), delivery.timeMillis())) {
            case KEEP -> {
                String text = turn.context.isEmpty() ? message.get() : turn.context + " " + message.get();
                turn.add(delivery, level, logger, text, error == null ? "" : Stacks.show(error));
            }
            case ANNOUNCE_DROP ->
                turn.add(delivery, Level.WARN, SYSTEM, "too many lines: the rest of this second's are dropped", "");
            case DROP -> {}
        }
    }

    /** SLF4J's mapped diagnostic context, which lasts for one turn. */
    public static Map<String, String> context() {
        TurnLog turn = CURRENT.get();
        return turn.delivery == null ? new TreeMap<>() : turn.context;
    }

    private Turn run(Programs programs, Delivery running, VatLog destination) {
        delivery = running;
        log = destination;
        try {
            Turn turn = programs.run(running);
            if (!lines.isEmpty()) {
                List<LogLine> written = List.copyOf(lines);
                boolean hasFailed =
                        turn.outcome() instanceof Outcome.Failure && turn.acts().isEmpty();
                running.whenDecided(tookEffect ->
                        written.forEach(line -> destination.add(tookEffect && !hasFailed ? line : line.undone())));
            }
            return turn;
        } finally {
            delivery = null;
            log = null;
            lines.clear();
            context.clear();
        }
    }

    private void add(Delivery turn, Level level, String logger, String message, String stack) {
        Trace trace = turn.trace();
        lines.add(new LogLine(
                turn.timeMillis(),
                turn.vatName(),
                trace != null ? "%016x%016x".formatted(trace.traceHigh(), trace.traceLow()) : "",
                level,
                Outcomes.shorten(logger, LOGGER_CHARS),
                Outcomes.shorten(String.valueOf(message), MESSAGE_CHARS),
                stack,
                false));
    }
}
