package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Asks every kernel whether it has {@linkplain CreationsUnderWay a creation of a name under way}. The first shard's host gathers
 * the whole cluster's names into batches, so that the questions do not grow with the number of {@linkplain Misses misses}. A shard
 * that does not hear from that host gathers its own.
 *
 * @param batches the one that still takes names is under {@link #OPEN}, and any full one under its id
 * @param silent the kernels that have left a question unanswered for too long. They are asked no other until they answer it.
 */
record CreationSearch(Table<Long, Batch> batches, Table<Integer, Boolean> silent, Hosts hosts)
        implements Calls.OfCreationSearch, Steps.OfCreationSearch {
    record Batch(long id, List<String> names, Promise<Findings> findings) {}

    /** A kernel that has a creation of a name under way. */
    record Sighting(String name, int kernel) {}

    /** @param isComplete false if some kernel could not be heard */
    record Findings(List<Sighting> sightings, boolean isComplete) {}

    record Question(int kernel, Promise<Findings> answer) {}

    private static final long OPEN = -1;
    private static final int BATCH_NAMES = 100;

    /** So a gatherer asks at most this many questions in a millisecond, until batches fill. */
    private static final int KERNELS_PER_MILLI = 4;

    /** Each is longer than the wait of the host that is asked. */
    private static final int KERNEL_PATIENCE_SECONDS = CreationsUnderWay.SHARD_PATIENCE_SECONDS + 2;

    private static final int GATHERER_PATIENCE_SECONDS = KERNEL_PATIENCE_SECONDS + 2;

    /**
     * At the name's shard. The result comes once every creation that was sent before now has arrived, or has been refused on its
     * way, and it says whether every kernel has answered. The search gives up if {@code creation} has settled.
     */
    Promise<Boolean> start(String name, Promise<Optional<Misses.Creation>> creation) {
        int first = hosts.topology().kernelOfShard(0);
        int gatherer = silent.containsKey(first) || hosts.topology().isAbandoned(first) ? hosts.ownKernel() : first;
        Question question = new Question(gatherer, hosts.at(gatherer).gatherName(name));
        Remote answered = gatherer == hosts.ownKernel()
                ? question.answer
                : new Patience(hosts).outwait(List.of(question.answer), GATHERER_PATIENCE_SECONDS);
        return hosts.after(answered).nameSearched(name, creation, question);
    }

    @Override
    public Promise<Boolean> nameSearched(String name, Promise<Optional<Misses.Creation>> creation, Question question) {
        if (!question.answer.isSettled()) {
            noteSilence(question);
            return searchAgain(name, creation);
        } else if (!question.answer.succeeded()) {
            return hosts.after(Relisting.REPAIR_POLL).searchAgain(name, creation);
        }
        Findings findings = question.answer.get();
        return findings.sightings.stream()
                .filter(sighting -> sighting.name.equals(name) && !creation.isSettled())
                .findFirst()
                .map(sighting -> hosts.after(hosts.at(sighting.kernel).whenPassedOn(name))
                        .searchAgain(name, creation))
                .orElseGet(() -> Promise.of(findings.isComplete));
    }

    @Override
    public Promise<Boolean> searchAgain(String name, Promise<Optional<Misses.Creation>> creation) {
        return creation.isSettled() ? Promise.of(true) : start(name, creation);
    }

    @Override
    public Promise<Findings> gatherName(String name) {
        Batch open = batches.get(OPEN);
        if (open != null && open.names.contains(name)) {
            return open.findings;
        } else if (open == null || open.names.size() == BATCH_NAMES) {
            if (open != null) {
                batches.put(open.id, open);
            }
            long id = hosts.uniqueId() & Long.MAX_VALUE;
            Duration gathering = Duration.ofMillis(hosts.liveKernels().count() / KERNELS_PER_MILLI);
            open = new Batch(id, List.of(), hosts.after(gathering).askKernels(id));
        }
        List<String> names = new ArrayList<>(open.names);
        names.add(name);
        batches.put(OPEN, new Batch(open.id, names, open.findings));
        return open.findings;
    }

    @Override
    public Promise<Findings> askKernels(long id) {
        long key = batches.containsKey(id) ? id : OPEN;
        List<String> names = Objects.requireNonNull(batches.get(key)).names;
        batches.remove(key);
        List<Question> questions = hosts.liveKernels()
                .filter(kernel -> !silent.containsKey(kernel))
                .mapToObj(kernel -> new Question(kernel, hosts.at(kernel).creationsAmong(names)))
                .toList();
        List<Remote> answers = questions.stream().<Remote>map(Question::answer).toList();
        return hosts.after(new Patience(hosts).outwait(answers, KERNEL_PATIENCE_SECONDS))
                .kernelsAsked(questions, questions.size() == hosts.liveKernels().count());
    }

    @Override
    public Promise<Findings> kernelsAsked(List<Question> questions, boolean wereAllAsked) {
        List<Sighting> sightings = new ArrayList<>();
        boolean isComplete = wereAllAsked;
        for (Question question : questions) {
            if (question.answer.succeeded()) {
                sightings.addAll(question.answer.get().sightings);
                isComplete &= question.answer.get().isComplete;
            } else if (!question.answer.isSettled()) {
                noteSilence(question);
                isComplete = false;
            }
        }
        return Promise.of(new Findings(sightings, isComplete));
    }

    private void noteSilence(Question question) {
        if (!silent.containsKey(question.kernel)) {
            silent.put(question.kernel, true);
            hosts.after(question.answer).silenceEnded(question.kernel);
        }
    }

    @Override
    public void silenceEnded(int kernel) {
        silent.remove(kernel);
    }
}
