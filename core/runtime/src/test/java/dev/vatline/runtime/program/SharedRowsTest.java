package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Bench;
import dev.vatline.values.SharedValues;
import dev.vatline.wire.Act;
import org.junit.jupiter.api.Test;

/** A row has one list in two places. */
class SharedRowsTest {
    private final Versions app = new Versions(source("""
            record Deal(List<String> all, List<String> pending, byte[] first, byte[] last, List<String> notes) {}
            Table<String, Deal> deals = table();
            Deal open; List<String> waiting;
            Deal deal() { return deals.get("d"); }""", """
            case 'open' -> { var names = new ArrayList<>(List.of('ann', 'bob')); var hash = new byte[] {(byte) 0xF7};
              deals.put('d', new Deal(names, names, hash, hash, List.of())); return Promise.of(''); }
            case 'note' -> deals.update('d', d -> { d.notes().add('late'); return d; });
            case 'sign' -> deals.update('d', d -> { d.pending().remove('ann'); return d; });
            case 'take' -> { Deal d = deal(); deals.remove('d'); d.pending().clear(); return Promise.of('' + d.all()); }
            case 'signACopy' -> deals.update('d', d -> { var rest = new ArrayList<>(d.pending()); rest.remove('ann');
              return new Deal(d.all(), rest, d.first(), d.last(), d.notes()); });
            case 'keepWhole' -> open = deal();
            case 'keepOnePlace' -> waiting = deal().pending();
            case 'same' -> { Deal d = deal(); return Promise.of((d.all() == d.pending()) + ' ' + (d.first() == d.last())); }
            """, "deal().all() + ' ' + deal().pending()"));

    @Test
    void aSharedListComesBackAsOneListHoweverOftenTheRowIsPutAgain() {
        app.run("open");
        assertThat(app.run("same")).isEqualTo("true true");

        assertThat(app.run("note")).isEqualTo("[ann, bob] [ann, bob]");
        assertThat(app.run("same")).isEqualTo("true true");
    }

    @Test
    void aChangeToItFailsTheTurnSinceItMayBeMeantForOnePlace() {
        app.run("open");

        assertThat(app.run("sign"))
                .startsWith("failed: UnsupportedType: the row \"d\" of table deals holds one collection")
                .contains("new ArrayList<>(it)");
        assertThat(app.run("take")).startsWith("failed: UnsupportedType");
        assertThat(app.run("")).isEqualTo("[ann, bob] [ann, bob]");
    }

    @Test
    void savingBothPlacesInFieldsFailsTheTurnSinceALaterChangeWouldReachBoth() {
        app.run("open");

        assertThat(app.run("keepWhole"))
                .startsWith("failed: UnsupportedType: the row \"d\" of table deals holds one collection")
                .contains("saved both in fields");
        assertThat(app.run("keepOnePlace")).isEqualTo("[ann, bob] [ann, bob]");
    }

    @Test
    void aChangedCopyOfItReachesOnlyThePlaceWhereItIsPut() {
        app.run("open");

        assertThat(app.run("signACopy")).isEqualTo("[ann, bob] [bob]");
        assertThat(app.run("same")).isEqualTo("false true");
    }

    @Test
    void atVersion5EachPlaceGetsACopyAsInTheLastRelease() {
        app.runAt(dev.vatline.base.Versions.V5);
        Act.Put put = Bench.acts(app.turn("open"), Act.Put.class).getFirst();

        assertThat(SharedValues.after(put.row())).isNull();
        assertThat(app.run("same")).isEqualTo("false false");
        app.runAt(dev.vatline.base.Versions.V6);
        assertThat(app.run("sign")).isEqualTo("[ann, bob] [bob]");
    }
}
