package dev.vatline.runtime.host;

/** A host's continuations. */
interface HostSteps
        extends Steps.OfReception,
                Steps.OfAuditLog,
                Steps.OfShard,
                Steps.OfServiceNames,
                Steps.OfWhereabouts,
                Steps.OfNeighbours,
                Steps.OfRelocation,
                Steps.OfBuilder,
                Steps.OfAdopting,
                Steps.OfSessionNames,
                Steps.OfKeyedCalls,
                Steps.OfPostReplies,
                Steps.OfAnsweredKeys,
                Steps.OfShownReferences,
                Steps.OfTickets,
                Steps.OfLoading,
                Steps.OfSchemaHistory,
                Steps.OfReleases,
                Steps.OfCallerSwitch,
                Steps.OfSubscriptions,
                Steps.OfTopicFeeder,
                Steps.OfHistoryIndex,
                Steps.OfRegistry,
                Steps.OfStoredVersions,
                Steps.OfRelisting {}
