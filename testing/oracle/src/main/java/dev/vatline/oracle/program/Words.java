package dev.vatline.oracle.program;

import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The form of the programs' messages and state: words, and beside them the references that are really held. */
final class Words {
    private Words() {}

    static final class Writer {
        private final StringJoiner text = new StringJoiner(" ");
        private final List<Ref> refs = new ArrayList<>();

        Writer word(String word) {
            text.add(word);
            return this;
        }

        Writer number(long number) {
            return word(Long.toString(number));
        }

        Writer flag(boolean flag) {
            return number(flag ? 1 : 0);
        }

        Writer hold(Ref ref) {
            refs.add(ref);
            return this;
        }

        /** Writes a reference's name without holding it. */
        Writer name(Ref ref) {
            return word(ref.kind().name()).word(ref.name());
        }

        <T> Writer list(Collection<T> items, BiConsumer<T, Writer> writer) {
            number(items.size());
            items.forEach(item -> writer.accept(item, this));
            return this;
        }

        Writer holdAll(List<Ref> held) {
            return list(held, (ref, out) -> out.hold(ref));
        }

        Result.Data finish() {
            return new Result.Data(text.toString(), refs);
        }
    }

    static final class Reader {
        private final StringTokenizer words;
        private final Iterator<Ref> refs;

        Reader(Result.Data data) {
            words = new StringTokenizer(data.text());
            refs = data.refs().iterator();
        }

        String word() {
            return words.nextToken();
        }

        long number() {
            return Long.parseLong(word());
        }

        int count() {
            return Integer.parseInt(word());
        }

        boolean flag() {
            return count() == 1;
        }

        Ref held() {
            return refs.next();
        }

        Ref name() {
            return new Ref(Ref.Kind.valueOf(word()), word());
        }

        <T> List<T> list(Function<Reader, T> reader) {
            List<T> items = new ArrayList<>();
            for (int left = count(); left > 0; left--) {
                items.add(reader.apply(this));
            }
            return items;
        }
    }
}
