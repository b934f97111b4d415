package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Directory;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.kernel.VatMove;
import dev.vatline.simulator.World;
import dev.vatline.values.directory.Move;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kernel 0 is in the east, 1 in the west and 2 in the south. The name a1 is in the shard of kernel 0. */
class MovedTimersTest {
    interface Diary extends Remote {
        Promise<Void> noteAt(Instant time, String note);

        Promise<Void> noteEach(List<Instant> times);

        Promise<List<String>> notes();
    }

    interface DiarySteps {
        void note(String note);
    }

    static final class Book extends Durable<DiarySteps> implements Diary, DiarySteps {
        private final List<String> notes = new ArrayList<>();

        @Override
        public Promise<Void> noteAt(Instant time, String note) {
            at(time).note(note);
            return Promise.done();
        }

        @Override
        public Promise<Void> noteEach(List<Instant> times) {
            times.forEach(time -> at(time).note(time.toString()));
            return Promise.done();
        }

        @Override
        public void note(String note) {
            notes.add(note);
        }

        @Override
        public Promise<List<String>> notes() {
            return Promise.of(notes);
        }
    }

    private final World world = World.plan().nodesPerRegion(1).replicas(1).start();
    private final Client client = world.client("east");

    @Test
    void timersThatFallDueWhileTheVatIsBetweenKernelsFireInTheOrderOfTheirTimes() {
        Diary diary = diaryOn(0);
        Instant now = world.now();
        diary.noteAt(now.plusSeconds(20), "close");
        diary.noteAt(now.plusSeconds(15), "last call");
        client.await(diary.noteAt(now.plusSeconds(5), "open"));
        Promise<Directory.Entry> moved = move(1);
        world.runUntil(() -> world.kernel(0).moves().stream().anyMatch(VatMove::hasMoved));
        world.isolate("west");
        world.run(Duration.ofSeconds(30));
        world.heal();
        client.await(moved);
        world.settle();

        assertThat(client.await(diary.notes())).containsExactly("open", "last call", "close");
    }

    @Test
    void timersThatFireAllThroughAMoveKeepTheirOrder() {
        Diary diary = diaryOn(0);
        Instant start = world.now().plusSeconds(2);
        List<String> byTime = new ArrayList<>();
        for (int millis = 999; millis >= 0; millis--) {
            diary.noteAt(start.plusMillis(millis), "" + millis);
            byTime.addFirst("" + millis);
        }
        world.run(Duration.ofSeconds(2));
        client.await(move(1));
        world.run(Duration.ofSeconds(2));

        assertThat(client.await(diary.notes())).isEqualTo(byTime);
    }

    /** There are more than ring in one step, or are kept in memory. */
    @Test
    void timersForOneInstantKeepTheOrderInWhichTheyWereSet() {
        Diary diary = diaryOn(2);
        Instant midnight = world.now().plusSeconds(20);
        List<String> inOrder = new ArrayList<>();
        diary.noteAt(midnight.plusMillis(1), "later");
        for (int kernel : List.of(1, 0, 2, 0)) {
            for (int i = 0; i < 200; i++) {
                inOrder.add("" + inOrder.size());
                diary.noteAt(midnight, inOrder.getLast());
            }
            client.await(diary.notes());
            client.await(move(kernel));
        }
        inOrder.add("later");
        world.run(Duration.ofSeconds(21));

        assertThat(client.await(diary.notes())).isEqualTo(inOrder);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timersWhoseTimesHavePassedFireInTheOrderOfTheirTimes(boolean hasMoved) {
        Diary diary = diaryOn(0);
        if (hasMoved) {
            client.await(move(1));
        }
        List<Instant> times = new ArrayList<>(List.of(Instant.MIN));
        for (int seconds = 1000; seconds > 0; seconds--) {
            times.add(world.now().minusSeconds(seconds));
        }
        client.await(diary.noteEach(times.reversed()));
        world.run(Duration.ofSeconds(2));

        assertThat(client.await(diary.notes()))
                .isEqualTo(times.stream().map(Instant::toString).toList());
    }

    private Diary diaryOn(int kernel) {
        return client.await(
                client.create("a1", Diary.class, Blueprint.of(Book.class).onKernel(kernel)));
    }

    private Promise<Directory.Entry> move(int kernel) {
        return client.frontDesk().move(Move.to("a1", kernel, Move.Authority.FORCED));
    }
}
