package dev.vatline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The payment hub and its libraries on real nodes, as an operator would run it. */
class PaymentsIT extends OnThreeNodes {
    static final Path JAR = Path.of("../examples/payments/target/payments.jar");
    static final String ANN = "DE89370400440532013000";
    private static final String BOB = "GB82WEST12345698765432";

    @Test
    void theHubIsCheckedDeployedAndUpgradedAndItsLogIsRead() throws Exception {
        Path jar = Files.copy(JAR, folder.resolve("payments.jar"));
        launcher.succeed("deploy payments.jar --check");
        assertThat(launcher.succeed("programs").output()).doesNotContain("payments");
        launcher.succeed("deploy payments.jar");
        launcher.succeed("vats create hub payments dev.vatline.examples.payments.PaymentHub secret");
        launcher.succeed("call hub deposit " + ANN + " {\"currency\":\"EUR\",\"value\":50000}");
        assertThat(submit(order("large", 20_000)).output()).contains("PENDING");

        try (FileSystem inside = FileSystems.newFileSystem(jar)) {
            Files.writeString(inside.getPath("version.txt"), "2");
        }
        assertThat(launcher.run("deploy payments.jar --check").output()).contains("ProgramExists");
        launcher.succeed("upgrade payments.jar --check");
        assertThat(launcher.succeed("upgrade payments.jar").output()).contains("version 2 of 2");

        assertThat(submit(order("small", 5)).output()).contains("SETTLED");
        launcher.succeed("backup monday");
        launcher.succeed("export monday monday.db");
        try (Connection export = DriverManager.getConnection("jdbc:sqlite:" + folder.resolve("monday.db"))) {
            ResultSet pending = export.createStatement().executeQuery("""
                    SELECT group_concat(vat || ' ' || key) FROM rows
                    WHERE table_name = 'payments' AND value ->> 'status' = 'PENDING' AND value ->> '$.amount.value' > 10000""");
            assertThat(pending.getString(1)).isEqualTo("hub large");
        }
        launcher.succeed("call hub approve large");
        assertThat(launcher.succeed("call hub balance " + BOB)
                        .json()
                        .get("value")
                        .asInt())
                .isEqualTo(20_005);
        assertThat(submit("{broken").output()).contains("the order cannot be read", "(Orders.java:");
        assertThat(launcher.succeed("logs hub").output())
                .containsSubsequence(
                        "INFO hub dev.vatline.examples.payments.PaymentHub: accepted large for EUR 20000.00",
                        "accepted small",
                        "ERROR hub (undone)",
                        "Caused by: com.fasterxml.jackson.core");
        assertThat(launcher.succeed("logs h* --errors --json").output().lines()).hasSize(1);
        assertThat(launcher.succeed("logs other").output()).contains("No such lines");
    }

    /** Its space is escaped, since a launcher's line is split at spaces. */
    private static String order(String reference, int euros) {
        return "{\"reference\":\"%s\",\"from\":\"%s\",\"to\":\"%s\",\"amount\":\"EUR\\u0020%d\"}"
                .formatted(reference, ANN, BOB, euros);
    }

    private Launcher.Ran submit(String order) throws Exception {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA256"));
        String signature = HexFormat.of().formatHex(mac.doFinal(order.getBytes(UTF_8)));
        return launcher.run("call hub submit " + new JsonMapper().writeValueAsString(order) + " \"" + signature + "\"");
    }
}
