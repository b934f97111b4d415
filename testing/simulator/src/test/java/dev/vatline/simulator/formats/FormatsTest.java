package dev.vatline.simulator.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Encoder;
import dev.vatline.base.Versions;
import dev.vatline.kernel.store.Space;
import dev.vatline.runtime.host.SystemObject;
import dev.vatline.runtime.vat.ObjectType;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A mixed cluster breaks if a packet or a stored form changes within a version. This compares the code that writes them with a list of its marks. */
class FormatsTest {
    private static final List<String> MODULES = List.of(
            "core/base",
            "core/wire",
            "core/values",
            "core/kernel",
            "core/runtime",
            "server/platform",
            "server/log",
            "server/node",
            "client");

    private static final List<String> ROOTS = List.of(
            "node.admin.AdminRequest",
            "node.admin.AdminReply",
            "node.peer.PeerMessage",
            "runtime.host.Host",
            "runtime.host.HostSteps",
            "runtime.service.CallQueue",
            "runtime.service.Lane",
            "runtime.service.Service",
            "values.service.WorkerDesk");

    @Test
    void noFormChangesWithoutANewVersion() throws Exception {
        int version = Versions.OF_RELEASE.newest();
        Path kept = Path.of("src/test/formats/version-" + version + ".txt");
        Path found = Files.write(Path.of("target").resolve(kept.getFileName()), marks());

        assertThat(Files.readAllLines(found))
                .as("""
                    The code that writes these forms has changed. If their bytes have, and version %d has been released, add a version
                    as journal/design/rolling-upgrades.md says. Then, or otherwise, run: cp testing/simulator/%s testing/simulator/%s
                    """, version, found, kept)
                .containsExactlyInAnyOrderElementsOf(Files.exists(kept) ? Files.readAllLines(kept) : List.of());
    }

    @Test
    void anotherTagOrderOrFieldIsNoticedAndOtherCodeIsNot() throws IOException {
        try (InputStream file = Sample.class.getResourceAsStream("FormatsTest$Sample.class")) {
            Map<String, String> forms = ClassFile.of().parse(file.readAllBytes()).methods().stream()
                    .collect(Collectors.toMap(method -> method.methodName().stringValue(), WrittenForms::of));

            assertThat(Stream.of("first", "retagged", "swapped", "longer").map(forms::get))
                    .doesNotHaveDuplicates();
            assertThat(forms.get("checked")).isEqualTo(forms.get("first"));
        }
    }

    record Sample(long term, long index) {
        void first(Encoder out) {
            out.tag(1).number(term).number(index);
        }

        void retagged(Encoder out) {
            out.tag(2).number(term).number(index);
        }

        void swapped(Encoder out) {
            out.tag(1).number(index).number(term);
        }

        void longer(Encoder out) {
            out.tag(1).number(term).number(index).flag(true);
        }

        void checked(Encoder out) {
            Thread.onSpinWait();
            out.tag(1).number(term);
            out.number(index);
        }
    }

    private static List<String> marks() throws IOException, ClassNotFoundException {
        Map<String, List<String>> forms = new TreeMap<>();
        for (String module : MODULES) {
            forms.putAll(WrittenForms.in(Path.of("../..", module, "target/classes")));
        }
        for (String root : ROOTS) {
            forms.put(root, DeclaredForms.of(Class.forName("dev.vatline." + root)));
        }
        forms.put(
                "runtime.host.SystemObject",
                DeclaredForms.of(
                        "SystemObject", SystemObject.tables().values().stream().map(ObjectType.TableSlot::field)));
        forms.put(
                "kernel.store.Space",
                Stream.of(Space.values())
                        .map(space -> space + " " + space.code())
                        .toList());
        return forms.entrySet().stream()
                .map(form -> "%s %08x".formatted(form.getKey(), form.getValue().hashCode()))
                .toList();
    }
}
