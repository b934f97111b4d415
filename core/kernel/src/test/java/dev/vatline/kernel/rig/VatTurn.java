package dev.vatline.kernel.rig;

import dev.vatline.base.Names;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Actor;
import dev.vatline.oracle.program.Stage;
import dev.vatline.oracle.program.Voice;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.List;

/** One turn of a random program, directly on a kernel. */
final class VatTurn extends ActingVoice {
    private final Delivery delivery;

    private VatTurn(Journal journal, Delivery delivery) {
        super(journal);
        this.delivery = delivery;
    }

    /** The type of the failure that parks a timer which always throws. */
    static final String HOPELESS = "Hopeless";

    static Turn run(Rig rig, Journal journal, Machine machine, Delivery delivery) {
        String vat = delivery.vatName();
        long timeMillis = delivery.timeMillis();
        if (!delivery.isScout() && rig.strikes(Weather.BUGS, 8)) {
            List<Event> events = Actor.parked(Wording.ref(delivery.object()), Wording.data(delivery.message()));
            machine.onCommit(() -> journal.add(vat, timeMillis, events));
            return parked("Bug");
        }
        VatTurn turn = new VatTurn(journal, delivery);
        try {
            Result result = Actor.run(turn.new Part(Wording.ref(delivery.object())), Wording.data(delivery.message()));
            delivery.whenSaved(() -> machine.onCommit(() -> journal.add(vat, timeMillis, turn.events)));
            return new Turn(turn.acts, Wording.outcome(result));
        } catch (Actor.Tantrum tantrum) {
            if (delivery.isContinuation() && rig.has(Weather.BUGS)) {
                return parked(HOPELESS);
            }
            return new Turn(
                    List.of(), Wording.outcome(new Result.Failure(Result.Certainty.THREW, tantrum.getMessage())));
        } catch (NullPointerException missingRow) {
            if (delivery.isScout()) {
                return Turn.NOT_RUN;
            }
            throw missingRow;
        }
    }

    private static Turn parked(String type) {
        return Turn.parked(new Outcome.Failure(Outcome.Certainty.THREW, type, "", ""));
    }

    @Override
    long freshName(Names.Kind kind) {
        return delivery.fresh(kind);
    }

    @Override
    public long timeMillis() {
        return delivery.timeMillis();
    }

    @Override
    public Result outcome(Ref promise) {
        return Wording.result(delivery.outcome(Wording.name(promise)));
    }

    private final class Part implements Stage {
        private final Ref self;

        Part(Ref self) {
            this.self = self;
        }

        @Override
        public Voice voice() {
            return VatTurn.this;
        }

        @Override
        public Ref self() {
            return self;
        }

        @Override
        public Stage makeObject() {
            return new Part(VatTurn.this.makeObject());
        }

        @Override
        public Result.Data state() {
            return Wording.data(delivery.state());
        }

        @Override
        public void save(Result.Data state) {
            acts.add(new Act.Save(Wording.name(self), Wording.value(state)));
        }

        @Override
        public void put(int key, Result.Data row) {
            acts.add(new Act.Put(Wording.name(self), key(key), row == null ? null : Wording.value(row)));
        }

        @Override
        public List<Result.Data> rows(int from, int to, int limit, boolean descending) {
            return delivery.rows(key(from), key(to), limit, descending).stream()
                    .map(row -> Wording.data(descending ? row.value() : delivery.row(row.key())))
                    .toList();
        }

        @Override
        public long await(Result.Data message, List<Ref> promises, int needed, long deadlineMillis) {
            long id = delivery.freshStep(Wording.names(promises), deadlineMillis);
            acts.add(new Act.Await(
                    id, Wording.name(self), Wording.value(message), Wording.names(promises), needed, deadlineMillis));
            return id;
        }

        @Override
        public long awaitCut(Result.Data message, Ref ref) {
            long id = delivery.fresh(Names.Kind.RECORD);
            acts.add(new Act.AwaitCut(id, Wording.name(self), Wording.value(message), Wording.name(ref)));
            return id;
        }

        @Override
        public void renew(Ref ref) {
            acts.add(new Act.Renew(Wording.name(ref)));
        }

        @Override
        public void cancel(long wait) {
            acts.add(new Act.Cancel(wait));
        }

        /** Keys on both sides of the sign bit. */
        private static byte[] key(int key) {
            return new byte[] {(byte) (key * 42)};
        }
    }
}
