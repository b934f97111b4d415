package dev.vatline.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.platform.Loop;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class NewsGateTest {
    private final List<String> events = new ArrayList<>();
    private final List<Runnable> answers = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();

    /** Its clocks stand still, and its timers ring when a test says so. */
    private final Loop loop = (Loop) Proxy.newProxyInstance(
            Loop.class.getClassLoader(),
            new Class<?>[] {Loop.class},
            (_, method, arguments) -> onLoop(method.getName(), arguments));

    private final ClusterTime time = new ClusterTime(loop, false);
    private final NewsGate gate = new NewsGate(time, loop, () -> events.add("doubt"));

    NewsGateTest() {
        time.setConfirmer(answers::add);
    }

    @Test
    void anAnswerAdmitsOnlyThePacketsThatCameBeforeItsQuestion() {
        offer("first", 1);
        offer("second", 1);
        offer("third", 1);

        answers.get(0).run();
        assertThat(events).containsExactly("first");
        answers.get(1).run();
        assertThat(events).containsExactly("first", "second", "third");
    }

    @Test
    void whileAnAnswerIsOverduePacketsGoInAtOnceAndInDoubt() {
        offer("first", 1);
        timers.getFirst().run();
        offer("second", 1);
        assertThat(events).containsExactly("doubt", "first", "doubt", "second");

        answers.getFirst().run();
        offer("third", 1);
        assertThat(events).doesNotContain("third");
    }

    @Test
    void moreThanAMebibyteGoesInInOrderAndInDoubt() {
        offer("first", 600_000);
        offer("second", 600_000);

        assertThat(events).containsExactly("doubt", "first", "doubt", "second");
    }

    private void offer(String packet, int bytes) {
        gate.offer(() -> events.add(packet), bytes, true);
    }

    private @Nullable Object onLoop(String method, Object[] arguments) {
        if (method.equals("execute")) {
            ((Runnable) arguments[0]).run();
            return null;
        } else if (method.equals("schedule")) {
            timers.add((Runnable) arguments[1]);
            return (Loop.Timer) () -> {};
        }
        return 0L;
    }
}
