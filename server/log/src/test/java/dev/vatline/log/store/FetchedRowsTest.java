package dev.vatline.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.log.store.FetchedRows.Fetched;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FetchedRowsTest {
    private static final byte[] KEY = {1, 2};

    private final FetchedRows rows = new FetchedRows(128 << 10);

    @Test
    void aRowOrItsAbsenceIsKeptUntilTheSourceChanges() {
        rows.fetch(KEY, _ -> new byte[] {7});
        rows.fetch(new byte[] {3}, _ -> null);
        assertThat(rows.find(KEY.clone())).extracting(Fetched::value).isEqualTo(new byte[] {7});
        assertThat(rows.find(new byte[] {3})).isNotNull().matches(row -> row.value() == null);

        rows.forget();

        assertThat(rows.find(KEY)).isNull();
    }

    @Test
    void aRowThatWasReadWhileTheSourceChangedIsNotKept() {
        rows.fetch(KEY, _ -> {
            rows.forget();
            return new byte[] {7};
        });

        assertThat(rows.find(KEY)).isNull();
    }

    @Test
    void onlyTheLatestSmallRowsAreKept() {
        IntStream.range(0, 250).forEach(row -> rows.fetch(new byte[] {(byte) row}, _ -> new byte[1000]));
        rows.fetch(KEY, _ -> new byte[10_000]);

        assertThat(IntStream.range(0, 250).filter(row -> rows.find(new byte[] {(byte) row}) != null))
                .hasSizeBetween(100, 128)
                .endsWith(249);
        assertThat(rows.find(KEY)).isNull();
    }
}
