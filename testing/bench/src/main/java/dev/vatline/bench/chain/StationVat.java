package dev.vatline.bench.chain;

import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Resolver;
import dev.vatline.api.Table;
import dev.vatline.api.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A station's first object. */
final class StationVat extends Durable<StationSteps> implements Station, StationSteps {
    /** The steps that stand in checksums for the calls that are not hops. */
    static final int DEPOSIT = -1;

    static final int RESERVE = -2;
    static final int SETTLE = -3;
    static final int SETTLE_AT = -4;
    static final int HOLD = -5;

    private static final int RELEASES_PER_TURN = 200;

    private record Hold(Resolver<Long> resolver, Timer expiry) {}

    private final Table<String, Plan> settings = table();
    private final Table<Integer, Station> links = table();
    private final Table<Long, Boolean> reservations = table();
    private final Table<Long, Hold> holds = table();
    private final int number;
    private long checksum;
    private boolean releasing;

    StationVat(Plan plan, int number) {
        settings.put("plan", plan);
        this.number = number;
    }

    @Override
    public Desk open(List<Integer> accountNumbers) {
        Plan plan = plan();
        List<Station> neighbours = IntStream.range(0, plan.links() + plan.freeLinks())
                .mapToObj(link -> directory().lookup(plan.nameOf(plan.follow(number, link)), Station.class))
                .toList();
        List<Station> accounts = accountNumbers.stream()
                .map(account -> directory().lookup(plan.nameOf(account), Station.class))
                .toList();
        return after(Stream.concat(neighbours.stream(), accounts.stream()).toList())
                .found(neighbours, accounts, accountNumbers);
    }

    @Override
    public Desk found(List<Station> neighbours, List<Station> accounts, List<Integer> accountNumbers) {
        List<Station> objects = objectsOf(neighbours);
        for (int link = 0; link < objects.size(); link++) {
            links.put(link, objects.get(link));
        }
        return new DeskObject(plan(), number, objects, objectsOf(accounts), accountNumbers);
    }

    @Override
    public Station next(long id, int step, int link) {
        count(id, step);
        return Objects.requireNonNull(links.get(link));
    }

    @Override
    public Promise<Integer> number() {
        return Promise.of(number);
    }

    @Override
    public Promise<Long> deposit(long id) {
        return count(id, DEPOSIT);
    }

    @Override
    public Promise<Long> overdraw(long id) {
        count(id, DEPOSIT); // The refusal must undo this, or the checksums will not balance.
        throw new Refusal("insufficient funds");
    }

    @Override
    public Promise<Long> reserve(long id) {
        reservations.put(id, true);
        return count(id, RESERVE);
    }

    @Override
    public Promise<Long> settle(long id) {
        if (!reservations.containsKey(id)) {
            throw new IllegalStateException("a settlement came before its reservation, or twice");
        }
        reservations.remove(id);
        return count(id, SETTLE);
    }

    @Override
    public Promise<Long> settleAt(Station account, long id) {
        count(id, SETTLE_AT);
        return account.settle(id);
    }

    @Override
    public Promise<Long> hold(long id, long millis) {
        Promise<Long> now = count(id, HOLD);
        if (releasing) {
            return now;
        }
        Deferred<Long> later = newPromise();
        holds.put(id, new Hold(later.resolver(), schedule(Duration.ofMillis(millis), steps -> steps.expire(id))));
        return later.promise();
    }

    @Override
    public void expire(long id) {
        Hold hold = holds.get(id);
        if (hold != null) {
            holds.remove(id);
            hold.resolver().resolve(id);
        }
    }

    @Override
    public Promise<Void> releaseAll() {
        releasing = true;
        releaseSome();
        return Promise.done();
    }

    @Override
    public void releaseSome() {
        Table.Page<Long, Hold> page = holds.read(holds.all(), RELEASES_PER_TURN);
        for (Table.Row<Long, Hold> row : page.rows()) {
            row.value().expiry().cancel();
            expire(row.key());
        }
        if (page.hasMore()) {
            later().releaseSome();
        }
    }

    @Override
    public Promise<Ledger> ledger() {
        return Promise.of(new Ledger(checksum, 0, 0, 0, 0));
    }

    private Promise<Long> count(long id, int step) {
        checksum -= Plan.term(id, step, number);
        return Promise.of(id);
    }

    private Plan plan() {
        return Objects.requireNonNull(settings.get("plan"));
    }

    private static List<Station> objectsOf(List<Station> settled) {
        return settled.stream().map(station -> Promise.of(station).get()).toList();
    }
}
