package dev.vatline.simulator.abandon;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.simulator.abandon.Site.Book;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client in the west has called a vat in the east. The vat has since moved to the south, and back. */
class StaleHolderTest {
    private final Site site = Site.small();
    private final Client holder = site.clientOn(1);
    private Book book;

    @BeforeEach
    void moveToTheSouthAndBack() {
        String name = site.nameInShard(0);
        site.book(name, 0);
        book = holder.await(holder.lookup(name, Book.class));
        holder.await(book.write("before"));
        site.move(name, 2);
        site.world.settle();
        site.move(name, 0);
        site.world.settle();
    }

    @Test
    void aHolderThatHasCalledSinceTheMoveDoesNotNeedTheSouth() {
        holder.await(book.write("in the east"));
        site.world.settle();

        assertThat(isAnsweredWithoutTheSouth()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a kernel tells of a move only those that have sent to it",
            withExceptions = AssertionError.class)
    void aHolderThatHasBeenIdleSinceTheMoveDoesNotNeedTheSouth() {
        assertThat(isAnsweredWithoutTheSouth()).isTrue();
    }

    private boolean isAnsweredWithoutTheSouth() {
        var _ = site.world.isolate("south");
        Promise<?> answer = book.write("later");
        return site.world.runUntil(answer::isSettled, Duration.ofMinutes(2));
    }
}
