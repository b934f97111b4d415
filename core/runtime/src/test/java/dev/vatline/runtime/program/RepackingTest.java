package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.runtime.Jars;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A jar is stored with what the JVM would find in it. */
class RepackingTest {
    /** What tools do to a jar. */
    enum Oddity {
        SCRIPT_IN_FRONT,
        SIZES_AFTER_STORED_DATA,
        ALIGNING_GAPS,
        REPLACED_ENTRY_LEFT_BEHIND,
        NAME_TWICE,
        ZIP64_DIRECTORY,
        PADDING_AT_THE_END
    }

    private static final Map<String, byte[]> FILES = new TreeMap<>(Jars.classes(source("", "", "'new'")));
    private static final byte[] OLD_CLASS =
            Jars.classes(source("", "", "'old'")).get("app/A.class");

    @ParameterizedTest
    @EnumSource
    void aJarThatTheJvmReadsIsStoredWithTheSameFilesAndRuns(Oddity oddity, @TempDir Path folder) throws IOException {
        byte[] jar = zip(FILES, oddity);
        byte[] stored = Jar.toStore(jar, false);

        assertThat(fromTheStart(stored)).isEqualTo(asTheJvmReads(jar, folder));
        assertThat(new Versions(stored).run("")).isEqualTo("new");
        assertThat(Jar.toStore(stored, false)).isSameAs(stored);
    }

    @ParameterizedTest
    @EnumSource
    void aLibraryInsideAJarIsReadByItsDirectoryToo(Oddity oddity) {
        Map<String, byte[]> files = new TreeMap<>(FILES);
        files.put("META-INF/lib/odd.jar", zip(Map.of("rates.csv", new byte[] {7}), oddity));

        Libraries libraries = new Jar(Jar.toStore(Jars.zip(files), false)).libraries();

        assertThat(libraries.resources("rates.csv")).containsExactly(new byte[] {7});
    }

    @Test
    void anOrdinaryJarKeepsItsBytesAndItsDigest() {
        byte[] withLibraries = LibraryJars.with(LibraryJars.JACKSON_2, new TreeMap<>(FILES));

        assertThat(Jar.toStore(withLibraries, false)).isSameAs(withLibraries);
    }

    @Test
    void aJarThatIsCutShortIsRefusedThoughItsFirstEntriesAreWhole() {
        byte[] jar = Jars.zip(FILES);
        byte[] cut = Arrays.copyOf(jar, jar.length - 30);

        assertThatThrownBy(() -> Jar.toStore(cut, false)).hasMessageContaining("its end is missing");
        assertThatThrownBy(() -> Jar.toStore(Jars.zip(Map.of("META-INF/lib/a.jar", cut)), false))
                .hasMessageStartingWith("META-INF/lib/a.jar cannot be read");
    }

    @Test
    void aJarThatUnpacksToTooMuchIsRefusedBeforeItIsUnpacked() {
        byte[] jar = Jars.zip(Map.of("zeros", new byte[Jar.MAX_UNPACKED_BYTES + 1]));

        assertThatThrownBy(() -> Jar.toStore(jar, false)).hasMessageContaining("unpacks to more than 32 MiB");
    }

    @ParameterizedTest
    @EnumSource
    void aChangedByteIsRefusedOrChangesNoFilesContent(Oddity oddity) throws IOException {
        Map<String, byte[]> files = Map.of("a", new byte[] {1, 2, 3});
        Random random = new Random(1);
        int refused = 0;
        for (int i = 0; i < 2000; i++) {
            byte[] jar = zip(files, oddity);
            jar[random.nextInt(jar.length)] = (byte) random.nextInt();
            try {
                byte[] stored = Jar.toStore(jar, false);
                var _ = new Jar(stored);
                assertThat(fromTheStart(stored).values())
                        .isSubsetOf("010203", HexFormat.of().formatHex(OLD_CLASS));
            } catch (ProgramRefused _) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    private static Map<String, String> fromTheStart(byte[] jar) throws IOException {
        Map<String, String> files = new LinkedHashMap<>();
        try (var in = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
                files.put(entry.getName(), HexFormat.of().formatHex(in.readAllBytes()));
            }
        }
        return files;
    }

    private static Map<String, String> asTheJvmReads(byte[] jar, Path folder) throws IOException {
        Map<String, String> files = new LinkedHashMap<>();
        try (var zip = new ZipFile(Files.write(folder.resolve("app.jar"), jar).toFile())) {
            for (ZipEntry listed : Collections.list(zip.entries())) {
                byte[] bytes =
                        zip.getInputStream(zip.getEntry(listed.getName())).readAllBytes();
                files.put(listed.getName(), HexFormat.of().formatHex(bytes));
            }
        }
        return files;
    }

    /** Its entries are not compressed. */
    private static byte[] zip(Map<String, byte[]> files, Oddity oddity) {
        var data = new ByteArrayOutputStream();
        var directory = new ByteArrayOutputStream();
        int count = files.size();
        if (oddity == Oddity.NAME_TWICE) {
            directory.writeBytes(add("app/A.class", OLD_CLASS, oddity, data));
            count++;
        }
        files.forEach((name, bytes) -> directory.writeBytes(add(name, bytes, oddity, data)));
        if (oddity == Oddity.REPLACED_ENTRY_LEFT_BEHIND) {
            var _ = add("app/A.class", OLD_CLASS, oddity, data);
        }
        int start = data.size();
        data.writeBytes(directory.toByteArray());
        if (oddity == Oddity.ZIP64_DIRECTORY) {
            long end = data.size();
            data.writeBytes(
                    fields(0x06064b50, 44L, 45, 0L, (long) count, (long) count, (long) directory.size(), (long) start));
            data.writeBytes(fields(0x07064b50, 0, end, 1));
            start = -1;
        }
        data.writeBytes(fields(0x06054b50, 0, (short) count, (short) count, directory.size(), start, (short) 0));
        byte[] before = (oddity == Oddity.SCRIPT_IN_FRONT ? "#!/bin/sh\nexec java -jar $0\n" : "").getBytes(UTF_8);
        return fields(before, data.toByteArray(), new byte[oddity == Oddity.PADDING_AT_THE_END ? 100 : 0]);
    }

    /** Returns its record for the directory. */
    private static byte[] add(String name, byte[] bytes, Oddity oddity, ByteArrayOutputStream data) {
        data.writeBytes(new byte[oddity == Oddity.ALIGNING_GAPS && data.size() > 0 ? 5 : 0]);
        int offset = data.size();
        CRC32 sum = new CRC32();
        sum.update(bytes);
        boolean isLate = oddity == Oddity.SIZES_AFTER_STORED_DATA;
        byte[] sums = fields((int) sum.getValue(), bytes.length, bytes.length);
        byte[] common = fields((short) 20, (short) (isLate ? 8 : 0), (short) 0, 0x21 << 16);
        byte[] text = name.getBytes(UTF_8);
        data.writeBytes(
                fields(0x04034b50, common, isLate ? new byte[12] : sums, (short) text.length, (short) 0, text, bytes));
        data.writeBytes(isLate ? fields(0x08074b50, sums) : new byte[0]);
        boolean is64 = oddity == Oddity.ZIP64_DIRECTORY;
        byte[] extra = is64 ? fields((short) 1, (short) 16, (long) bytes.length, (long) bytes.length) : new byte[0];
        byte[] listed = is64 ? fields((int) sum.getValue(), -1, -1) : sums;
        return fields(
                0x02014b50,
                (short) 20,
                common,
                listed,
                (short) text.length,
                (short) extra.length,
                new byte[10],
                offset,
                text,
                extra);
    }

    private static byte[] fields(Object... fields) {
        ByteBuffer out = ByteBuffer.allocate(16 << 10).order(ByteOrder.LITTLE_ENDIAN);
        for (Object field : List.of(fields)) {
            switch (field) {
                case Short number -> out.putShort(number);
                case Integer number -> out.putInt(number);
                case Long number -> out.putLong(number);
                default -> out.put((byte[]) field);
            }
        }
        return Arrays.copyOf(out.array(), out.position());
    }
}
