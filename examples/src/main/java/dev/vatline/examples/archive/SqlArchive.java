package dev.vatline.examples.archive;

import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * An archive in a SQL database (SQLite or PostgreSQL). This runs in a client, not in a vat.
 *
 * <p>A process can die after the insert and before its answer is saved. The next process then gets the same call, with
 * the same id. That id is the row's primary key, so the second insert does nothing.
 */
public final class SqlArchive implements Archive {
    private static final String CREATE =
            "CREATE TABLE IF NOT EXISTS payments (call_id TEXT PRIMARY KEY, payer TEXT, cents BIGINT)";
    private static final String INSERT = "INSERT INTO payments VALUES (?, ?, ?) ON CONFLICT (call_id) DO NOTHING";

    private final Client client;
    private final Connection database;
    private final Executor writer;

    private SqlArchive(Client client, Connection database, Executor writer) {
        this.client = client;
        this.database = database;
        this.writer = writer;
    }

    /**
     * Starts to serve the archive of the client's named session. Every process that does so gets the same reference,
     * and the calls that its predecessor left unanswered.
     *
     * @param writer runs the inserts one at a time, off the client's own thread
     */
    public static Archive serve(Client client, Connection database, Executor writer) throws SQLException {
        try (PreparedStatement create = database.prepareStatement(CREATE)) {
            create.execute();
        }
        return client.publish("archive", Archive.class, new SqlArchive(client, database, writer));
    }

    @Override
    public Promise<Void> write(String payer, long cents) {
        UUID callId = client.callId();
        return client.promise(CompletableFuture.runAsync(() -> insert(callId, payer, cents), writer));
    }

    private void insert(UUID callId, String payer, long cents) {
        try (PreparedStatement insert = database.prepareStatement(INSERT)) {
            insert.setString(1, callId.toString());
            insert.setString(2, payer);
            insert.setLong(3, cents);
            insert.executeUpdate();
        } catch (SQLException failure) {
            // A failed answer would be final. Leaving without one keeps this call and the later ones for a standby.
            client.abort();
            throw new IllegalStateException("cannot write the row of call " + callId, failure);
        }
    }
}
