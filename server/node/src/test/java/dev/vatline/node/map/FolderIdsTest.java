package dev.vatline.node.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.base.HeapRows;
import dev.vatline.base.Rows;
import dev.vatline.log.Leadership;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At cluster version 4, node 1 left one folder for another without an operator's word. No later version writes that row. */
class FolderIdsTest {
    private static final byte ROWS = 17;
    private static final long FORMER = 11;
    private static final long OWN = 13;

    private final Rows rows = new HeapRows(List.of());
    private final FolderIds folders = new FolderIds((Leadership) Proxy.newProxyInstance(
            Leadership.class.getClassLoader(),
            new Class<?>[] {Leadership.class},
            (_, method, _) -> method.getName().equals("rows") ? rows : null));

    @BeforeEach
    void writeTheRowsOfVersionFour() {
        rows.put(
                new Encoder().tag(ROWS).number(1).finish(),
                new Encoder().number(OWN).finish());
        rows.put(new Encoder().tag(ROWS).number(1).number(FORMER).finish(), new byte[1]);
    }

    @Test
    void aNodeThatReturnsToItsFormerFolderIsNewButNotUnknown() {
        folders.show(1, Optional.of(FORMER));

        assertThat(folders.isNew(1)).isTrue();
        assertThat(folders.isUnknown(1)).isFalse();
    }

    @Test
    void aFolderThatANodeNeverHadIsUnknown() {
        folders.show(1, Optional.of(15L));

        assertThat(folders.isUnknown(1)).isTrue();
    }

    @Test
    void aFormerFolderOfAnotherNodeIsUnknown() {
        folders.show(2, Optional.of(17L));
        folders.show(2, Optional.of(FORMER));

        assertThat(folders.isUnknown(2)).isTrue();
    }
}
