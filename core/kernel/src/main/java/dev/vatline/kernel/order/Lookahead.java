package dev.vatline.kernel.order;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Copy;

/**
 * How far a place has followed the promises in its value, and those in their values.
 *
 * <p>If each place of a stream followed all the rest, n links would take n²/2 rows. So a place may <i>stop</i> at a promise:
 * it keeps that by its count alone, and whoever is given it hears from its own place. Two rules make that safe.
 *
 * <ul>
 *   <li>It stops only where a greater name lies beyond than any that it has held. So the stops form no ring, and values that
 *       contain each other still meet in one c-list, where {@link Loops} frees them.
 *   <li>It has only one stop. So a reader is led along one path, and not along every path to a promise that many values share.
 * </ul>
 */
final class Lookahead {
    /** The greatest name of an unresolved promise that the place has held. */
    long greatest;

    /** The size of its value, and of the answers that it has taken. */
    long bytes;

    long stop = Names.NONE;

    /** The greatest name of an unresolved promise in the value of {@link #stop}. */
    long beyond = Names.NONE;

    /** The greatest name of an unresolved promise in an answer, or {@link Names#NONE}. */
    static long greatestIn(Answer answer) {
        long greatest = Names.NONE;
        for (Copy copy : answer.copies()) {
            greatest = copy instanceof Copy.OfPromise ? Math.max(greatest, copy.name()) : greatest;
        }
        return greatest;
    }

    void take(Answer answer) {
        greatest = Math.max(greatest, greatestIn(answer));
        bytes += AnswerBudgets.sizeOf(answer);
    }

    void write(Encoder out) {
        out.name(greatest).number(bytes).name(stop).name(beyond);
    }

    static Lookahead read(Decoder in) {
        Lookahead ahead = new Lookahead();
        ahead.greatest = in.name();
        ahead.bytes = in.number();
        ahead.stop = in.name();
        ahead.beyond = in.name();
        return ahead;
    }
}
