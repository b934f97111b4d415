package dev.vatline.runtime;

import dev.vatline.api.Promise;
import dev.vatline.base.Names;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.vat.SavedState;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.Outcomes;
import dev.vatline.values.References;
import dev.vatline.values.Scalar;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.Order;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Stands in for a kernel under one vat: it keeps what turns save, and hands their other acts to the test. It has no
 * links or promises, which the simulator's tests cover.
 */
public final class Bench implements Delivery {
    public static final long NOW_MILLIS = 1_000_000;

    private final Map<Long, Value> states = new HashMap<>();
    private final Map<Long, NavigableMap<byte[], Value>> tables = new HashMap<>();
    private final Map<Long, Outcome> outcomes = new HashMap<>();
    private final Function<Delivery, Turn> programs;
    private final String program;
    private final TurnScope scope = new TurnScope(this);
    private long serial = Names.FIRST_SERIAL;
    private long nowMillis = NOW_MILLIS;
    public long pardonedMillis;
    public boolean isScout;
    public boolean hasNotedTrusted;
    private long object;
    private Value message = Value.EMPTY;
    private boolean continuation;
    private byte[] grant;
    private boolean namesClasses;

    public Bench(Function<Delivery, Turn> programs) {
        this("", programs);
    }

    public Bench(String program, Function<Delivery, Turn> programs) {
        this.program = program;
        this.programs = programs;
    }

    public static Bench onClassPath() {
        return new Bench(new VatRuntime(Topology.fixed(List.of("east")), Bench.class.getClassLoader())
                .programs(Settings.DEFAULT)::run);
    }

    /** Has its calls say which classes wrote their records, as those of a caller with no interface do. */
    public Bench namingClasses(boolean names) {
        namesClasses = names;
        return this;
    }

    /** For making the values that a test sends, and reading those that it gets. */
    public Scope scope() {
        return scope;
    }

    /** Makes an object, and returns its name. */
    public long create(String className, Object... arguments) {
        return construct(className, messageOf(Order.CONSTRUCTOR, arguments));
    }

    public long construct(String className, Value construction) {
        long root = fresh(Names.Kind.OBJECT);
        states.put(root, SavedState.unborn(className, null, scope));
        if (deliver(root, construction).outcome() instanceof Outcome.Failure failure) {
            throw Outcomes.toFailure(failure);
        }
        return root;
    }

    public Turn call(long target, String method, Object... arguments) {
        return deliver(target, messageOf(method, arguments));
    }

    private Value messageOf(String method, Object... arguments) {
        List<Object> all = Arrays.asList(arguments);
        return namesClasses ? Values.plainMessage(method, all, scope) : Values.message(method, all, scope);
    }

    public Turn callAs(Grant client, long host, String method, Object... arguments) {
        grant = client.encode();
        try {
            return call(host, method, arguments);
        } finally {
            grant = null;
        }
    }

    /** Calls a method, and returns its result as plain data or throws its failure. */
    public Object ask(long target, String method, Object... arguments) {
        return switch (call(target, method, arguments).outcome()) {
            case Outcome.Data(Value value) -> Values.decode(value, Scalar.ANY, scope);
            case Outcome.Reference(long name) -> reference(name);
            case Outcome.Failure failure -> throw Outcomes.toFailure(failure);
        };
    }

    public Turn deliver(long target, Value sent) {
        return run(target, sent, false);
    }

    public Turn resume(Act.Await step) {
        return run(step.object(), step.message(), true);
    }

    @Override
    public boolean isScout() {
        return isScout;
    }

    @Override
    public void noteTrusted() {
        hasNotedTrusted = true;
    }

    public Promise<Object> reference(long name) {
        return References.promise(scope.handle(name), Scalar.ANY);
    }

    public void pass(long millis) {
        nowMillis += millis;
    }

    public void settle(long promise, Outcome outcome) {
        outcomes.put(promise, outcome);
    }

    public static <A extends Act> List<A> acts(Turn turn, Class<A> kind) {
        return turn.acts().stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    private Turn run(long target, Value sent, boolean isContinuation) {
        object = target;
        message = sent;
        continuation = isContinuation;
        Turn turn = programs.apply(this);
        for (Act act : turn.acts()) {
            if (act instanceof Act.Save(long saved, Value state)) {
                states.put(saved, state);
            } else if (act instanceof Act.Put(long owner, byte[] key, Value row)) {
                rowsOf(owner).compute(key, (_, _) -> row);
            }
        }
        return turn;
    }

    private NavigableMap<byte[], Value> rowsOf(long owner) {
        return tables.computeIfAbsent(owner, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    @Override
    public String vatName() {
        return "bench";
    }

    @Override
    public String program() {
        return program;
    }

    @Override
    public int birthKernel() {
        return Names.maker(object());
    }

    @Override
    public long object() {
        return object;
    }

    @Override
    public Value message() {
        return message;
    }

    @Override
    public boolean isContinuation() {
        return continuation;
    }

    @Override
    public byte[] grant() {
        return grant;
    }

    @Override
    public long pardonedMillis() {
        return pardonedMillis;
    }

    @Override
    public long timeMillis() {
        return nowMillis;
    }

    @Override
    public Value state() {
        return states.get(object);
    }

    @Override
    public Value row(byte[] key) {
        return rowsOf(object).get(key);
    }

    @Override
    public Value hostRow(byte[] key) {
        return rowsOf(Names.host(0)).get(key);
    }

    @Override
    public List<SavedRow> rows(byte[] from, byte[] to, int limit, boolean descending) {
        NavigableMap<byte[], Value> range = rowsOf(object).subMap(from, true, to, false);
        return (descending ? range.descendingMap() : range)
                .entrySet().stream()
                        .limit(limit)
                        .map(row -> new SavedRow(row.getKey(), row.getValue()))
                        .toList();
    }

    @Override
    public Outcome outcome(long promise) {
        return outcomes.get(promise);
    }

    @Override
    public long fresh(Names.Kind kind) {
        return Names.of(0, serial++, kind);
    }
}
