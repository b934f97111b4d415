package dev.vatline.runtime.program;

import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.runtime.Jars;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.runtime.vat.TurnRunner;
import dev.vatline.runtime.vat.TurnScope;
import dev.vatline.values.OtherVersions;
import dev.vatline.values.Outcomes;
import dev.vatline.values.Scalar;
import dev.vatline.values.Values;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One object of the class {@code A}, run by whichever version of its program was chosen last. */
final class Versions {
    private final List<LoadedProgram> programs = new ArrayList<>();
    private final Bench bench = new Bench(delivery -> counted(runTurn(delivery)));
    private final long object;
    private Schema saved;
    private Conduct newest;
    private LoadedProgram current;
    private AdoptedClasses adopter;
    private final Map<LoadedProgram, byte[]> jars = new HashMap<>();
    private final Map<LoadedProgram, OtherVersions> others = new HashMap<>();
    private int steps;
    private int clusterVersion = dev.vatline.base.Versions.V6;
    private boolean isOfTheFirstRelease;

    Versions(String source) {
        this(Jars.compile(source));
    }

    Versions(byte[] jar) {
        current = LoadedProgram.load(jar);
        programs.add(current);
        jars.put(current, jar);
        saved = Schema.of(jar, current.durableTypes());
        newest = Conduct.of(jar, current.durableTypes());
        object = bench.create("app.A");
    }

    /** A class with no steps, whose method {@code run} has a statement for each case, and then shows an expression. */
    static String source(String members, String cases, String shown) {
        return """
                interface I extends Remote { Promise<String> run(String what); }
                class A extends Durable<Void> implements I { %s
                  public Promise<String> run(String what) { switch (what) { %s default -> {} } return Promise.of("" + %s); }
                }""".formatted(members, cases.replace('\'', '"'), shown.replace('\'', '"'));
    }

    /** The reasons why the version is refused. If there are none, it runs from now on. */
    List<String> upgrade(String source) {
        return upgrade(Jars.compile(source), false);
    }

    /** The same, with the vouch that each refusal asks for if it has one of these texts. */
    List<String> upgradeVouchingFor(String source, String... texts) {
        byte[] jar = Jars.compile(source);
        List<String> problems = upgrade(jar, false);
        String[] vouches = problems.stream()
                .filter(problem -> Stream.of(texts).anyMatch(problem::contains))
                .map(problem -> problem.replaceFirst(".* --vouch ", ""))
                .toArray(String[]::new);
        return vouches.length == 0 ? problems : upgrade(jar, false, vouches);
    }

    /** For a migration that keeps its components' names, whatever it does to their values. */
    List<String> upgradeKeepingNames(String source) {
        return upgradeVouchingFor(source, "keeps its name", "has only components");
    }

    List<String> upgrade(byte[] jar, boolean allowRemovals, String... vouched) {
        LoadedProgram next = LoadedProgram.load(jar);
        Upgrade upgrade = new Upgrade(saved, Schema.of(jar, next.durableTypes()), new Vouches(List.of(vouched)));
        Conduct conduct = Conduct.of(jar, next.durableTypes());
        List<String> problems = ConductCheck.problems(upgrade, newest, conduct, allowRemovals).stream()
                .map(Upgrade.Problem::text)
                .toList();
        if (problems.isEmpty()) {
            saved = new ComponentHistory(saved).continuedIn(upgrade.merged(), Jar.digest(jar));
            others.clear();
            jars.put(next, jar);
            newest = conduct;
            programs.add(next);
            current = next;
        }
        return problems;
    }

    /** Runs a version from now on, as an earlier release did that accepted it. */
    void force(String source) {
        force(Jars.compile(source));
    }

    void force(byte[] jar) {
        current = LoadedProgram.load(jar);
        programs.add(current);
    }

    /** Takes the versions so far for a class path's, of which nothing is known, and has this one adopt their objects. */
    void adopt(String source) {
        force(source);
        saved = Schema.of(Jars.compile(source), current.durableTypes());
        newest = Conduct.of(Jars.compile(source), current.durableTypes());
        adopter = AdoptedClasses.of("app", current.durableTypes());
    }

    /** From now on turns run as those of a program that the first release changed last. */
    void leaveToTheFirstRelease() {
        isOfTheFirstRelease = true;
    }

    void runAt(int version) {
        clusterVersion = version;
    }

    /** Another object of the class, made by the present version. */
    long create(Object... arguments) {
        return bench.create("app.A", arguments);
    }

    String run(long other, String what) {
        return shown(bench.call(other, "run", what));
    }

    /** The result of any method, as plain data. */
    String call(String method, Object... arguments) {
        return shown(bench.call(object, method, arguments));
    }

    Object ask(String method, Object... arguments) {
        return bench.ask(object, method, arguments);
    }

    void switchTo(int version) {
        current = programs.get(version - 1);
    }

    /** What a rollback to a version is refused for, unless it may park. */
    List<String> lackedBy(int version) {
        return new ComponentHistory(saved).lackedBy(schemaOf(version));
    }

    /** What it is refused for in any case. */
    List<String> removedAfter(int version) {
        return new ComponentHistory(saved).removedAfter(schemaOf(version));
    }

    private Schema schemaOf(int version) {
        LoadedProgram program = programs.get(version - 1);
        return Schema.of(jars.get(program), program.durableTypes());
    }

    /** What the turn shows, or why it was parked. */
    String run(String what) {
        return shown(turn(what));
    }

    Turn turn(String what) {
        return bench.call(object, "run", what);
    }

    /** Settles what a step waits for. */
    void settle(Act.Await step, Object value) {
        bench.settle(step.promises()[0], Outcomes.of(value, bench.scope()));
    }

    String resume(Act.Await step) {
        return shown(turnOf(step));
    }

    Turn turnOf(Act.Await step) {
        return bench.resume(step);
    }

    private String shown(Turn turn) {
        return switch (turn.outcome()) {
            case Outcome.Failure why -> (turn.isParked() ? "parked: " : "failed: ") + why.type() + ": " + why.message();
            case Outcome.Data(Value value) -> String.valueOf(Values.decode(value, Scalar.ANY, bench.scope()));
            case Outcome.Reference reference -> throw new AssertionError(reference);
        };
    }

    /** How many steps all turns have saved since this was last asked. */
    int takeCountOfSteps() {
        int count = steps;
        steps = 0;
        return count;
    }

    private Turn counted(Turn turn) {
        steps += Bench.acts(turn, Act.Await.class).size();
        return turn;
    }

    private Turn runTurn(Delivery delivery) {
        TurnScope scope = new TurnScope(delivery)
                .adoptedBy(adopter)
                .atClusterVersion(clusterVersion)
                .beside(others.computeIfAbsent(current, _ -> seenByCurrent()));
        return new TurnRunner(scope, current.codeOf("app")).run(_ -> null);
    }

    private OtherVersions seenByCurrent() {
        Set<String> names = isOfTheFirstRelease ? Set.of() : saved.componentNames();
        return jars.containsKey(current)
                ? new ComponentHistory(saved).seenBy(jars.get(current), current, names)
                : OtherVersions.withNoHistory(names);
    }
}
