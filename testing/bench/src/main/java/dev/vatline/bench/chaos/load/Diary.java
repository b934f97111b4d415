package dev.vatline.bench.chaos.load;

import dev.vatline.api.Failure;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What one client sent and got back, in its own order. One thread at a time may use it. */
final class Diary {
    private final String client;
    private final List<Step> steps = new ArrayList<>();
    private long messages;

    Diary(String client) {
        this.client = client;
    }

    /** Makes a call under a new name, which the callee records too. */
    <T, R> Named<R> send(Named<T> target, BiFunction<T, String, R> call, Ref... arguments) {
        String message = nextMessage();
        messages++;
        Ref result = Names.resultOf(message);
        add(new Event.Sent(message, target.ref(), List.of(arguments), result));
        return new Named<>(call.apply(target.value(), message), result);
    }

    /** The name that the next call will have. */
    String nextMessage() {
        return client + "." + messages;
    }

    void told(Ref promise, @Nullable Long cents, @Nullable Throwable error) {
        if (error == null) {
            add(new Event.Told(promise, new Result.Data(String.valueOf(cents))));
        } else {
            Failure failure = Failure.of(error.getCause() instanceof Failure cause ? cause : error, client);
            var certainty = Result.Certainty.valueOf(failure.certainty().name());
            add(new Event.Told(promise, new Result.Failure(certainty, failure.message())));
        }
    }

    void add(Event event) {
        steps.add(new Step(client, System.currentTimeMillis(), event));
    }

    List<Step> steps() {
        return steps;
    }
}
