package dev.vatline.cli.docs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A Markdown page of this repository. */
record Page(Path file) {
    /** Tests run in the module's folder. */
    static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();

    private static final Pattern BLOCK =
            Pattern.compile("^ *```(\\w*)\\R(.*?)^ *```$", Pattern.MULTILINE | Pattern.DOTALL);

    /** One fenced block. */
    record Block(String language, String text) {}

    List<Block> blocks() throws IOException {
        return BLOCK.matcher(Files.readString(file))
                .results()
                .map(found -> new Block(found.group(1), found.group(2)))
                .toList();
    }
}
