package dev.vatline.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.client.TypeToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client reads a promise that it made itself as the type that it was made with. */
class OwnPromiseTypesTest extends ClientTestBase {
    record Receipt(int cents) {}

    record Order(List<Resolver<Receipt>> receipts, Optional<Resolver<Teller>> teller) {}

    record Batch(List<Integer> numbers, SortedSet<String> tags) {}

    record Parties(List<Desk> desks, Promise<Integer> count, Desk.Listener listener) {}

    interface Teller extends Remote {
        Promise<Void> days(Resolver<List<Integer>> days);

        Promise<Void> fill(Order order);
    }

    interface Diary extends Remote {
        Promise<Resolver<List<Integer>>> open();
    }

    static final class SavedTeller extends Durable<Void> implements Teller {
        SavedTeller(Optional<Resolver<Integer>> opened) {
            opened.ifPresent(resolver -> resolver.resolve(1));
        }

        @Override
        public Promise<Void> days(Resolver<List<Integer>> days) {
            days.resolve(List.of(1, 15));
            return Promise.done();
        }

        @Override
        public Promise<Void> fill(Order order) {
            order.receipts().forEach(resolver -> resolver.resolve(new Receipt(500)));
            order.teller().ifPresent(resolver -> resolver.resolve(this));
            return Promise.done();
        }
    }

    private final Client client = world.client("east");
    private final Teller teller =
            client.await(client.create("teller", Teller.class, Blueprint.of(SavedTeller.class, Optional.empty())));

    @Test
    void aPromiseKeepsItsTypeWhenAVatResolvesIt() {
        Deferred<List<Integer>> days = client.newPromise();
        Deferred<Receipt> receipt = client.newPromise();
        Deferred<Teller> same = client.newPromise();

        var _ = teller.days(days.resolver());
        var _ = teller.fill(new Order(List.of(receipt.resolver()), Optional.of(same.resolver())));

        assertThat(client.await(days.promise())).isEqualTo(List.of(1, 15));
        assertThat(client.await(receipt.promise())).isEqualTo(new Receipt(500));
        Teller found = client.await(same.promise());
        assertThat(found).isEqualTo(teller);
    }

    @Test
    void aPromiseKeepsItsTypeWhenItsClientResolvesIt() {
        Desk desk = desk(client, "desk", WEST);
        Deferred<Integer> count = client.newPromise();
        Deferred<Teller> same = client.newPromise();
        Deferred<Desk.Listener> own = client.newPromise();
        Desk.Listener listener = Promise::of;

        count.resolver().forward(desk.note(7));
        same.resolver().resolve(teller);
        own.resolver().resolve(listener);
        Promise<List<Receipt>> staged = client.promise(CompletableFuture.completedFuture(List.of(new Receipt(5))));

        assertThat(client.await(count.promise())).isOne();
        Teller found = client.await(same.promise());
        assertThat(found).isEqualTo(teller);
        Desk.Listener heard = client.await(own.promise());
        assertThat(heard).isEqualTo(listener);
        assertThat(client.await(staged)).isEqualTo(List.of(new Receipt(5)));
    }

    @Test
    void onlyTheFirstDecisionCounts() {
        Deferred<Integer> number = client.newPromise();

        number.resolver().resolve(1);
        number.resolver().resolve(2);

        assertThat(client.await(number.promise())).isOne();
    }

    @Test
    void aChangeToWhatWasGivenOrReadDoesNotShow() {
        Deferred<Map<String, Batch>> deferred = client.newPromise();
        List<Integer> numbers = new ArrayList<>(List.of(1, 2));
        Map<String, Batch> buffer = new HashMap<>(Map.of("a", new Batch(numbers, new TreeSet<>(Set.of("x")))));
        Map<String, Batch> sent = Map.of("a", new Batch(List.of(1, 2), new TreeSet<>(Set.of("x"))));

        deferred.resolver().resolve(buffer);
        numbers.add(3);
        buffer.clear();

        Map<String, Batch> read = client.await(deferred.promise());
        assertThat(read).isEqualTo(sent);
        read.values().forEach(batch -> batch.tags().clear());
        assertThat(deferred.promise().get()).isEqualTo(sent);
    }

    @Test
    void referencesInsideWhatWasGivenKeepTheirTypes() {
        Deferred<Parties> deferred = client.newPromise();
        Desk desk = desk(client, "desk", WEST);
        Promise<Integer> settled = desk.note(1);
        client.await(settled);
        Desk.Listener listener = Promise::of;
        var parties = new Parties(List.of(desk, desk.another()), settled, listener);

        deferred.resolver().resolve(parties);

        assertThat(client.await(deferred.promise())).isEqualTo(parties);
    }

    @Test
    void aDecisionInABlockThatThrewIsNotRead() {
        Deferred<List<Remote>> deferred = client.newPromise();
        Desk desk = desk(client, "desk", WEST);

        assertThatThrownBy(() -> client.together(() -> {
                    deferred.resolver().resolve(List.of(teller));
                    throw new IllegalStateException("not sent");
                }))
                .hasMessage("not sent");
        deferred.resolver().resolve(List.of(desk));

        assertThat(client.await(deferred.promise())).isEqualTo(List.of(desk));
    }

    @Test
    void aConstructorResolvesItAsItsStatedType() {
        Deferred<Integer> opened = client.newPromise(Integer.class);

        client.await(client.create("other", Teller.class, Blueprint.of(SavedTeller.class, opened.resolver())));

        Object value = client.await(opened.promise());
        assertThat(value).isEqualTo(1);
    }

    @Test
    void aResolverInAResultKeepsItsStatedType() {
        Deferred<List<Integer>> days = client.newPromise(new TypeToken<List<Integer>>() {});
        Diary diary = client.export(Diary.class, () -> Promise.of(days.resolver()));

        client.await(diary.open()).resolve(List.of(1, 15));

        assertThat(client.await(days.promise())).isEqualTo(List.of(1, 15));
    }

    @Test
    void aResolverWithNoTypeIsRefusedInABlueprintOrAResult() {
        Deferred<List<Integer>> days = client.newPromise();
        Diary diary = client.export(Diary.class, () -> Promise.of(days.resolver()));
        Deferred<Resolver<List<Integer>>> outer = client.newPromise();

        assertThatThrownBy(() -> client.create("other", Teller.class, Blueprint.of(SavedTeller.class, days.resolver())))
                .hasMessageContaining("newPromise(Type.class)");
        assertThatThrownBy(() -> client.await(diary.open())).hasMessageContaining("newPromise(Type.class)");
        assertThatThrownBy(() -> outer.resolver().resolve(days.resolver()))
                .hasMessageContaining("newPromise(Type.class)");
    }
}
