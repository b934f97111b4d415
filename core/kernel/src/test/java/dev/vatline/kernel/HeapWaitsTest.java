package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Machine;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapWaitsTest {
    private final Script script = new Script(Settings.DEFAULT.with(Caps.DEFAULT.forHeap(45 << 20, 1)));
    private boolean isHeapFree;

    @ParameterizedTest
    @CsvSource({
        "free, 9, 0",
        "crash, 9, 0",
        "move, 9, 0",
        "free, 140000, 0",
        "free, 140000, 2",
        "crash, 140000, 2",
        "move, 140000, 2"
    })
    void aHeavyTurnWaitsForMemoryAndThenTakesEffectOnceAndInOrder(String ending, int paddingBytes, int firstGrants) {
        long ann = script.vat("ann", 1);
        long neighbour = script.vat("neighbour", 1);
        long bob = script.vat("bob", 2);
        Machine machine = script.rig.machines.get(1);
        int[] grants = {firstGrants};
        machine.use(kernel -> kernel.heed(new Pressure() {
            @Override
            public boolean claimsHeap(long vat, int percent) {
                return grants[0]-- > 0;
            }
        }));
        script.on("heavy", play -> {
            long[] objects =
                    LongStream.range(0, 4000).map(_ -> play.makeObject()).toArray();
            play.act(new Act.Send(play.argument(0), padded("first", paddingBytes, objects), Names.NONE));
        });
        script.on("light", play -> play.tell(play.argument(0), "second"));
        script.client.tell(ann, "heavy", bob);
        script.client.tell(ann, "light", bob);
        script.client.tell(neighbour, "meanwhile");
        script.rig.clock.runFor(2000);
        assertThat(script.seen).containsExactly("meanwhile");

        switch (ending) {
            case "crash" -> machine.crash(10);
            case "move" -> script.client.await(script.move(ann, 1, 0));
            default -> grants[0] = Integer.MAX_VALUE;
        }
        script.rig.clock.runFor(2000);
        script.settle();

        assertThat(script.seen).containsExactly("meanwhile", "first", "second");
        if (ending.equals("move")) {
            script.client.await(script.move(ann, 0, 1));
        }
        script.finish();
    }

    @ParameterizedTest
    @CsvSource({"call, free", "call, crash", "call, move", "answer, free", "answer, crash", "answer, move"})
    void whatBringsManyReferencesIsNotReadWithoutMemory(String kind, String ending) {
        long ann = script.vat("ann", 1);
        long neighbour = script.vat("neighbour", 1);
        long bob = script.vat("bob", 2);
        withholdHeap(1, Names.Kind.RECORD);
        script.on("call", play -> play.tell(play.argument(0), "first", objects(play)));
        script.on("list", play -> play.returns(new Outcome.Data(value("", objects(play)))));
        script.on("answer", play -> play.await(play.call(play.argument(0), value("list")), value("first")));
        script.client.tell(kind.equals("call") ? bob : ann, kind, kind.equals("call") ? ann : bob);
        script.rig.clock.runFor(2000);
        script.client.tell(ann, "second");
        script.client.tell(neighbour, "meanwhile");
        script.rig.clock.runFor(2000);
        assertThat(script.seen).containsExactly("meanwhile");

        switch (ending) {
            case "crash" -> script.rig.machines.get(1).crash(10);
            case "move" -> script.client.await(script.move(ann, 1, 0));
            default -> isHeapFree = true;
        }
        script.rig.clock.runFor(2000);
        script.settle();

        assertThat(script.seen).containsExactly("meanwhile", "first", "second");
        if (ending.equals("move")) {
            script.client.await(script.move(ann, 0, 1));
        }
        script.finish();
    }

    @ParameterizedTest
    @CsvSource({"free, 9", "crash, 9", "free, 140000", "crash, 140000"})
    void aClientsHeavyRequestWaitsWithItsLaterOnes(String ending, int paddingBytes) {
        script.vat("bob", 2);
        Caller caller = script.caller(1, "heavy", false);
        long bob = script.find(caller, "bob");
        long[] objects = LongStream.range(0, 4000).map(_ -> caller.export()).toArray();
        withholdHeap(1, Names.Kind.RECORD);
        caller.tell(bob, "before");
        caller.send(new Act.Send(bob, padded("first", paddingBytes, objects), Names.NONE));
        caller.tell(bob, "second");
        script.rig.clock.runFor(2000);
        assertThat(script.seen).containsExactly("before");

        isHeapFree = true;
        if (ending.equals("crash")) {
            script.rig.machines.get(1).crash(10);
        }
        script.rig.clock.runFor(2000);
        script.settle();

        assertThat(script.seen).containsExactly("before", "first", "second");
        script.finish();
    }

    @ParameterizedTest
    @CsvSource({"OBJECT, free", "OBJECT, crash", "OBJECT, move", "PROMISE, free", "PROMISE, crash"})
    void aHeavyCallWaitsAtTheGateOrItsPromiseAndIsNotOvertaken(Names.Kind claimant, String ending) {
        long ann = script.vat("ann", 1);
        long neighbour = script.vat("neighbour", 1);
        long bob = script.vat("bob", 2);
        withholdHeap(1, claimant);
        script.on("self", play -> play.returns(play.self()));
        script.on("call", play -> {
            long target = play.call(play.argument(0), value("self"));
            play.tell(target, "first", objects(play));
            play.tell(target, "second");
            play.tell(play.argument(1), "meanwhile");
        });
        Act.MakePromise later = script.client.makePromise();
        if (claimant == Names.Kind.PROMISE) {
            script.on("self", play -> {
                Act.MakePromise made = play.makePromise();
                play.act(new Act.Save(play.self(), value("", made.resolver())));
                play.returns(made.promise());
            });
            script.on("open", play -> {
                play.act(new Act.Resolve(play.delivery.state().references()[0], new Outcome.Reference(play.self())));
                play.act(new Act.Save(play.self(), value("")));
            });
            script.client.tell(later.promise(), "open");
        }
        script.client.tell(bob, "call", ann, neighbour);
        script.rig.clock.runFor(2000);
        script.client.resolve(later, ann);
        script.rig.clock.runFor(5000);
        assertThat(script.seen).containsExactly("meanwhile");

        switch (ending) {
            case "crash" -> script.rig.machines.get(1).crash(10);
            case "move" -> script.client.await(script.move(ann, 1, 0));
            default -> {}
        }
        isHeapFree = true;
        script.rig.clock.runFor(2000);
        script.settle();

        assertThat(script.seen).containsExactly("meanwhile", "first", "second");
        if (ending.equals("move")) {
            script.client.await(script.move(ann, 0, 1));
        }
        script.finish();
    }

    @Test
    void aSlowTurnThatReadsTheTimeEndsThoughEachWaitForMemoryIsLong() {
        long ann = script.vat("ann", 1);
        long bob = script.vat("bob", 2);
        var clock = script.rig.clock;
        script.rig
                .machines
                .get(1)
                .use(kernel -> kernel.heed(new Pressure() {
                    @Override
                    public boolean claimsHeap(long vat, int percent) {
                        return clock.steadyMillis() % 6000 < 50;
                    }

                    @Override
                    public TimeWitness timeWitness() {
                        return new TimeWitness() {
                            @Override
                            public long ask() {
                                clock.after(
                                        1500, () -> script.rig.machines.get(1).use(_ -> {}));
                                return clock.steadyMillis() + 1500;
                            }

                            @Override
                            public long answered() {
                                return clock.steadyMillis();
                            }
                        };
                    }
                }));
        script.on("heavy", play -> {
            var _ = play.delivery.readTime();
            play.tell(play.argument(0), "done", objects(play));
        });

        script.client.tell(ann, "heavy", bob);
        clock.runFor(60_000);

        assertThat(script.seen).containsExactly("done");
        script.finish();
    }

    /** A vat claims under its record, a place under its promise, and the gate under its kernel's host. */
    private void withholdHeap(int kernel, Names.Kind claimant) {
        script.rig
                .machines
                .get(kernel)
                .use(it -> it.heed(new Pressure() {
                    @Override
                    public boolean claimsHeap(long vat, int percent) {
                        return isHeapFree || Names.kind(vat) != claimant;
                    }
                }));
    }

    private static long[] objects(Play play) {
        return LongStream.range(0, 7000).map(_ -> play.makeObject()).toArray();
    }
}
