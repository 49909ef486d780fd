package io.ringstream.gateway.pipeline;

import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.request.BatchAttempt;
import io.ringstream.gateway.request.RawBody;
import io.ringstream.gateway.request.RequestDeadline;
import io.ringstream.ingest.format.AgentBody;
import io.ringstream.ingest.format.ParseOptions;
import io.ringstream.platform.fair.ClientKey;
import org.jspecify.annotations.Nullable;

/**
 * A body with all that a parser's thread needs to know about it.
 *
 * @param agent the protocol in which the records are wrapped, if any
 * @param sequence zero and unused without a producer
 * @param isStrict whether one unreadable record refuses it, in any format
 * @param deferrable whether it may wait a moment, to be saved together with others
 */
public record Submission(
    RawBody raw,
    @Nullable String encoding,
    ParseOptions reading,
    @Nullable AgentBody agent,
    ClientKey sender,
    @Nullable String producer,
    long sequence,
    boolean isStrict,
    RequestDeadline deadline,
    BatchAttempt attempt,
    boolean deferrable,
    AdmissionControl.Claim claim) {}
