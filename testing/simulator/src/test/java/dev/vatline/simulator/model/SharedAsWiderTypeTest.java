package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedAsWiderTypeTest {
    record Report(Collection<Integer> waiting) {}

    interface Line extends Remote {
        Promise<String> join(int number);
    }

    static final class SavedLine extends Durable<Void> implements Line {
        private final Deque<Integer> queue = new ArrayDeque<>();
        private Report report = new Report(List.of());

        @Override
        public Promise<String> join(int number) {
            if (queue.isEmpty()) {
                report = new Report(queue);
            }
            queue.add(number);
            return Promise.of(report.waiting().toString());
        }
    }

    static final class ReportFirst extends Durable<Void> implements Line {
        private Report report = new Report(List.of());
        private final Deque<Integer> queue = new ArrayDeque<>();

        @Override
        public Promise<String> join(int number) {
            report = new Report(queue);
            queue.add(number);
            return Promise.of(report.waiting().toString());
        }
    }

    @Test
    void aQueueCanAlsoBeHeldAsACollection() {
        Client client = World.plan().regions("east").start().client("east");
        Line line = client.create("line", Line.class, Blueprint.of(SavedLine.class));

        assertThat(client.await(line.join(1))).isEqualTo("[1]");
        assertThat(client.await(line.join(2))).isEqualTo("[1, 2]");
    }

    @Test
    void aWiderFieldThatComesFirstIsRefusedWithAdvice() {
        Client client = World.plan().regions("east").start().client("east");
        Line line = client.create("line", Line.class, Blueprint.of(ReportFirst.class));

        assertThatThrownBy(() -> client.await(line.join(1)))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.type()).isEqualTo("UnsupportedType"))
                .hasMessageContainingAll("Collection<Integer>", "Deque<Integer>", "declare both alike, or copy it");
    }
}
