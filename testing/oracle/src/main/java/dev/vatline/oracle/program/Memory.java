package dev.vatline.oracle.program;

import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one object saves between turns. */
final class Memory {
    final Temperament temperament;

    /** Whether its vat lasts the whole run. Only then does it handle money, or promise to use a resolver. */
    final boolean sturdy;

    /**
     * Whether it may keep what it is given. Cycles of objects are not collected, so an open object has a timer that
     * closes it. A closed one holds only objects that are older than itself.
     */
    boolean open;

    long cents;
    final List<Ref> anchors = new ArrayList<>();
    final List<Ref> refs = new ArrayList<>();
    final List<Right> rights = new ArrayList<>();

    /** What each of its rows should hold. */
    final TreeMap<Integer, Ref> rows = new TreeMap<>();

    /** The waits that it may cancel. */
    final Map<String, Long> waits = new LinkedHashMap<>();

    Memory(Temperament temperament, boolean sturdy) {
        this.temperament = temperament;
        this.sturdy = sturdy;
    }

    Result.Data write() {
        Words.Writer out = new Words.Writer();
        temperament.write(out);
        return out.flag(sturdy)
                .flag(open)
                .number(cents)
                .holdAll(anchors)
                .holdAll(refs)
                .list(rights, Right::write)
                .list(rows.entrySet(), (row, to) -> to.number(row.getKey()).name(row.getValue()))
                .list(waits.entrySet(), (wait, to) -> to.word(wait.getKey()).number(wait.getValue()))
                .finish();
    }

    static Memory read(Result.Data state) {
        Words.Reader in = new Words.Reader(state);
        Memory memory = new Memory(Temperament.read(in), in.flag());
        memory.open = in.flag();
        memory.cents = in.number();
        memory.anchors.addAll(in.list(Words.Reader::held));
        memory.refs.addAll(in.list(Words.Reader::held));
        memory.rights.addAll(in.list(Right::read));
        for (int left = in.count(); left > 0; left--) {
            memory.rows.put(in.count(), in.name());
        }
        for (int left = in.count(); left > 0; left--) {
            memory.waits.put(in.word(), in.number());
        }
        return memory;
    }
}
