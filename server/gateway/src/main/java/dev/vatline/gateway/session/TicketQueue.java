package dev.vatline.gateway.session;

import dev.vatline.api.Promise;
import dev.vatline.client.Relay;
import dev.vatline.values.NameHandle;
import dev.vatline.values.References;
import dev.vatline.values.directory.FrontDesk;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Requests that each have a question about a ticket for the same host. While a call is under way, questions gather for the next,
 * up to a book of them. So a quiet session never waits, and a busy one pays for few turns.
 */
final class TicketQueue<Q, A> {
    private record Asker<Q, A>(SharedCall call, Q question, Consumer<Promise<A>> then) {}

    private final Relay relay;
    private final Function<List<Q>, Promise<List<A>>> host;
    private final SequencedSet<Asker<Q, A>> waiting = new LinkedHashSet<>();
    private int calls;

    /** @param host answers in the order of the questions */
    TicketQueue(Relay relay, Function<List<Q>, Promise<List<A>>> host) {
        this.relay = relay;
        this.host = host;
    }

    /** Gives {@code then} a settled answer, unless the caller has gone. */
    void ask(SharedCall call, Q question, Consumer<Promise<A>> then) {
        var asker = new Asker<>(call, question, then);
        waiting.add(asker);
        var _ = call.reply().whenComplete((_, _) -> waiting.remove(asker));
        askHost();
    }

    private void askHost() {
        if (waiting.size() < (calls == 0 ? 1 : FrontDesk.BOOK_TICKETS)) {
            return;
        }
        List<Asker<Q, A>> askers = List.copyOf(waiting);
        waiting.clear();
        Promise<List<A>> answers =
                host.apply(askers.stream().map(Asker::question).toList());
        NameHandle handle = Objects.requireNonNull(References.handleOf(answers));
        calls++;
        relay.whenSettled(handle, () -> {
            Promise<List<A>> copy =
                    answers.failure().map(Promise::<List<A>>failed).orElseGet(() -> Promise.of(answers.get()));
            relay.drop(handle);
            calls--;
            askHost();
            answer(askers, copy);
        });
    }

    private void answer(List<Asker<Q, A>> askers, Promise<List<A>> answers) {
        for (int index = 0; index < askers.size(); index++) {
            Asker<Q, A> asker = askers.get(index);
            Promise<A> answer = answers.succeeded()
                    ? Promise.of(answers.get().get(index))
                    : Promise.failed(answers.failure().orElseThrow());
            asker.call.guard(() -> asker.then.accept(answer));
        }
    }
}
