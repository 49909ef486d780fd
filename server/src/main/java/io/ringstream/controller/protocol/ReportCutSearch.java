package io.ringstream.controller.protocol;

import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;

/**
 * What a search has found of the links that the next cut would drop. Only the active controller's
 * own node sends it, so it needs no feature level.
 *
 * @param watermark at which the links were read
 * @param dropsNothing false if it found such a link, or has not got through all links yet
 * @param held the links that the cut matches and a hold spares, if it drops nothing
 */
public record ReportCutSearch(int cut, long watermark, boolean dropsNothing, long held)
    implements RpcRequest<Done> {}
