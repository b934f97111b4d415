package dev.vatline.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UuidsTest {
    @Test
    void anIdFromBeforeTheRaiseKeepsTheKeyThatTheLastReleaseGaveIt() {
        var id = new CallId(0x333ecab72920ef91L, Names.of(0, 0x10058, CallId.kindAt(Versions.V5)));

        assertThat(Uuids.keyOf(id)).isEqualTo(UUID.fromString("333ecab7-2920-ef91-0000-000000040160"));
        assertThat(Uuids.keyOf(id.next())).isEqualTo(UUID.fromString("333ecab7-2920-ef91-0000-000000040164"));
    }

    @Test
    void newIdsHaveValidKeysThatDifferInEveryKernelAndSerialNumber() {
        List<UUID> keys = Stream.of(0, 1, 1 << 14, Names.MAX_KERNELS - 1)
                .flatMap(kernel -> Stream.of(16L, Names.SERIALS - 2)
                        .map(serial -> new CallId(-1, Names.of(kernel, serial, CallId.kindAt(Versions.V6)))))
                .flatMap(id -> Stream.of(Uuids.keyOf(id), Uuids.keyOf(id.next())))
                .toList();

        assertThat(keys).doesNotHaveDuplicates().allMatch(key -> key.version() == 4 && key.variant() == 2);
    }
}
