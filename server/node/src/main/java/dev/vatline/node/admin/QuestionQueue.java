package dev.vatline.node.admin;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Puts many questions, of which only a few are under way at once, and takes their replies in that order. It blocks. */
public final class QuestionQueue {
    private final Function<CompletableFuture<AdminReply>, AdminReply> waiter;
    private final int atOnce;
    private final Queue<Runnable> unasked = new ArrayDeque<>();
    private final Queue<Runnable> asked = new ArrayDeque<>();

    public QuestionQueue(Function<CompletableFuture<AdminReply>, AdminReply> waiter, int atOnce) {
        this.waiter = waiter;
        this.atOnce = atOnce;
    }

    /** Adds a question behind all the others. {@code then} may add more. */
    public void add(Supplier<CompletableFuture<AdminReply>> question, Consumer<AdminReply> then) {
        unasked.add(() -> followUp(question.get(), then));
    }

    /** Gives the place of the reply that is being taken to a question that has just been put. */
    public void followUp(CompletableFuture<AdminReply> reply, Consumer<AdminReply> then) {
        asked.add(() -> then.accept(waiter.apply(reply)));
    }

    public int size() {
        return unasked.size() + asked.size();
    }

    public void clear() {
        unasked.clear();
        asked.clear();
    }

    /** Returns once no question is left. */
    public void run() {
        while (size() > 0) {
            (asked.size() < atOnce && !unasked.isEmpty() ? unasked : asked)
                    .remove()
                    .run();
        }
    }
}
