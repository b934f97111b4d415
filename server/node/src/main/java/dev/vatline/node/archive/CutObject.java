package dev.vatline.node.archive;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.node.backup.Manifest;
import java.nio.file.Path;

/**
 * What an archive says of one cut, beside its {@linkplain ArchiveNames.Cut name}.
 *
 * @param manifest lists no files
 * @param fullCut the number of the cut at which its full copy was taken
 */
record CutObject(Manifest manifest, long fullCut, Chain.End full, Chain.End log) {
    byte[] encode() {
        return log.write(full.write(new Encoder().bytes(manifest.encode()).number(fullCut)))
                .finish();
    }

    static CutObject read(String name, Decoder in) {
        return new CutObject(
                Manifest.decode(Path.of(name), in.bytes()), in.number(), Chain.End.read(in), Chain.End.read(in));
    }
}
