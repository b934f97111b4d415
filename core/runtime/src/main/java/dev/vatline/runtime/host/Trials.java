package dev.vatline.runtime.host;

import dev.vatline.api.Table;
import dev.vatline.runtime.Grant;
import dev.vatline.values.directory.Trial;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which of a program's vats run another version than the rest. That depends only on a vat's name, so it outlasts moves. It is saved
 * from cluster version 6.
 *
 * @param next what will hold after the change that is under way, or else the same as {@code now}
 */
public record Trials(Optional<Trial> now, Optional<Trial> next) {
    static final Trials NONE = new Trials(Optional.empty(), Optional.empty());

    /** The jar that a vat runs, if the others run {@code usual}. */
    String digestNow(String vat, String usual) {
        return digest(now, vat, usual);
    }

    String digestNext(String vat, String usual) {
        return digest(next, vat, usual);
    }

    Trials staging(Optional<Trial> trial) {
        return new Trials(now, trial);
    }

    /** The trial that the change under way ends, with no other in its place. */
    Optional<Trial> ending() {
        return now.filter(_ -> next.isEmpty());
    }

    Trials switched() {
        return new Trials(next, next);
    }

    Trials unstaged() {
        return staging(now);
    }

    Stream<String> digests() {
        return Stream.concat(now.stream(), next.stream()).map(Trial::digest);
    }

    /** A program with no trial has no row. */
    void saveIn(Table<String, Trials> table, String program) {
        if (!equals(NONE)) {
            table.put(program, this);
        } else if (table.containsKey(program)) {
            table.remove(program);
        }
    }

    private static String digest(Optional<Trial> trial, String vat, String usual) {
        return trial.isPresent() && Grant.matches(trial.get().vats(), vat)
                ? trial.get().digest()
                : usual;
    }
}
